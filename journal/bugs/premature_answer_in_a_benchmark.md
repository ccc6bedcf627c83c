# A benchmark flagged one answer as premature (K18)

**Found by** `bench run`, once in 856 million answers. It is an error of the benchmark's clock, and no bug of the store.

**Symptom.** A probe tally reached 100 at one replica 28 ms before its deciding update was due. A probe is an event worth 99, its redelivery, and an
event worth 1, so a redelivery that counted twice would also give an early yes.

**Why it was no double count.**

- A tally's total is a function of its set of event hashes, and the hash of an ID does not depend on the replica. A double count needs two hashes, and both would stay in the
  set, at every replica.
- It would show when the redelivery arrives, which is scheduled up to a third of a second before the deciding update. This answer spread at the usual time after a send by a generator whose clock was
  [measured to be ahead](../broadcast.md#a-premature-answer).
- The simulator checks upper bounds under redeliveries with one exact clock.

The first two points are reasoning from the code and from the recorded observations. The state of that key was not kept, so the run itself cannot be checked again.

**Repetition.** With one generator there is one clock. Six replicas in two regions, 80 ms apart, on a busy machine of 32 cores, gave no wrong answer for 54,000 probes,
each observed at every replica:

    latchdb bench run --cluster c/cluster.json --keys 30000 --rate 2000 --probe-rate 300 --duration-s 180 --round-trip-ms 80

**Fix.** The generator's clock filter had already been corrected. Its test is `queued_sample_replaces_only_an_old_estimate`.
