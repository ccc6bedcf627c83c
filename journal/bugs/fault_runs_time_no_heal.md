# The fault runs timed no heal (K57)

**Found by** a model that reviewed the tests.

**Symptom.** No run could miss G2 through a slow heal, or fail through an operator command that works only when it is repeated.

**Cause.** The faults ended seconds before the load. The load generator was suspended at the end, since it had once outlasted the recorder. Every operator command
was retried for 40 s.

**Fix.** Each scenario now ends with a cut of a region or a failure group, of at least 5 s. It heals once the generator has sent its last update, and the other
clients stop at that moment: the recorder has `--wait-for-stdin`. The checker counts the 10 s from the recorder's last update, which can complete a few seconds after the
heal. Nothing is suspended. The commands of the operator scenarios run once. `schema seal` in the season scenarios needs every member, so it is repeated
during the faults, and its first attempt after the last heal must succeed.

A first version began the last cut right after the other faults. On a busy machine, no keyspace seal could then finish while sessions ran, and `season-network`
failed its check that every kind of reply occurs. The cluster is now whole for at least 10 s before that cut, and the load lasts 11 s longer.

**Results.** Each of the 12 scenarios ran once with seed 2, at a load average of 170 to 300, and had no violation. Digests were equal at most 0.4 s
after the recorder's last update. No operator command needed a retry.

**Tests.** `tests/soak/run.py`.
