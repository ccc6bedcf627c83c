# A backlog just below the threshold of a state delta takes over 10 s (open)

**Found by** an independent tester (a model).

**Symptom.** With a round trip of 300 ms and 3% loss, the replay of 62 MiB in each direction took 10 to 13 s, and 201 MiB crossed for 124.

**Cause.** A gap of few large batches timed out after 400 ms, which is less than a round trip with one retransmission, so fetches were repeated.
A stream is also fetched 8 MiB at a time, and each fetch waits for the last chunk of the one before.

**Fix of the repetition.** Once a reply has filled a chunk, a fetch of another region's stream has the timeout of a backlog, 1.5 s. In one run,
140 MiB then crossed. If a supplier fails in the middle of a backlog, the next one is asked up to 1.1 s later.

**Open.** That run still took 11.4 s. The rest needs several fetches in flight for one stream, which was not tried.

**Tests.** `fetch_of_a_few_large_batches_is_not_repeated_during_a_retransmission`. `promise/replay_is_slower_than_delta` is expected to fail.
