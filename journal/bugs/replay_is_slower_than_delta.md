# A backlog just below the threshold of a state delta took over 10 s

**Found by** an independent tester (a model).

**Symptom.** With a round trip of 300 ms and 3% loss, the replay of 62 MiB in each direction took 10 to 13 s, and 201 MiB crossed for 124.

**Cause.** A gap of few large batches timed out after 400 ms, which is less than a round trip with one retransmission, so fetches were repeated.
A stream is also fetched 8 MiB at a time, and each fetch waits for the last chunk of the one before.

**Fix of the repetition.** Once a reply has filled a chunk, a fetch of another region's stream has the timeout of a backlog, 1.5 s. In one run,
140 MiB then crossed. If a supplier fails in the middle of a backlog, the next one is asked up to 1.1 s later.

**Fix of the idle link.** That run still took 11.4 s. The root of a replay now divides a backlog into parts of about 4 MiB, and keeps four in flight, spread over the
remote replicas that have advertised them. One traced run, at a load average of over 200, had every key after 7.0 s, and 62 MiB crossed in each direction.
A run of the script took 6.1 s.

A first version sent three parts at a time, each sized by the entries of the last chunk. Batches vary in size, so fetches ended early, each
hole cost a round trip, and it took 10.1 s. Parts now follow the mean of all chunks, may be twice as large as expected, and are replaced as they end.

**Cost.** Up to 32 MiB of one stream are in flight, instead of 8. After a timeout, the later parts may be fetched twice.

**Tests.** `fetch_of_a_few_large_batches_is_not_repeated_during_a_retransmission`, `large_backlog_is_fetched_once_with_several_fetches_in_flight` and
`repair/replay_is_slower_than_delta`.
