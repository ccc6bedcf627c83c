# The log took a process beyond its memory limit

**Found by** a stress test, in which a process had 111% of a limit of 4 GiB, and its store 70%.

**Cause.** A holder keeps its untruncated batches in memory too. It asked for checkpoints at a fixed share of `log_limit_bytes`, however little memory the store had left.

**Fix.** That share now applies to the lesser of the log limit and of what the store leaves of 90% of the memory limit. It causes no refusal.

**Wrong guess.** With only that, the script's log still reached 51 MB, after 104. I blamed the interval between the rounds of truncation, and a quarter of it gave 44 MB.
But a round takes only 250 ms. Each of the four checkpoints of a rotation waited 1 to 2 s before it began. Dropping that delay always made a region of nine checkpoint
almost at once, so it is dropped only once the log is overdue: 38 MB.

**Limit.** The log may always take 15% of the limit. Counting the whole process against the limit was rejected: the caches alone exceed a small limit, and
updates would be refused for memory that the next truncation frees.

**Test.** `limits/log_exceeds_memory_limit`.
