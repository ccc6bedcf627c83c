# Admitting a stream without closing one

**Problem.** A restarted replica's stream must become counted before it takes sealable updates. The first design has
a sponsor close its own stream with two successors. Starting 40 replicas then costs 40 Paxos rounds and 40 extra closed
streams, and interrupts the sponsor's sealable updates each time.

**Options.**

| Option | Cost of a join | Notes |
|---|---|---|
| `Close` with two successors | 2 synced round trips, and a new stream for the sponsor | The model-checked design. Not built. |
| An admission record in a batch of any counted stream | One batch | Chosen. |
| Admission only, and `Close` without a successor | One batch | Rejected on paper: after a restart of the whole region every counted stream is closed, and nobody is left to admit. |

An admission at batch `q` is an edge that inherits the marks of `q`. A reader that has seen the sponsor show watermark
`T` has either applied the edge, and counts the new stream, or has not, and then the edge inherits at least `T`, because
the watermarks of a stream never fall. That is the same argument as for a successor.

**Genesis.** Initialization cannot name real streams, since incarnations do not exist before the processes do. Each
region has an empty genesis stream, whose three holders must all vote on its `Close`. Only a data directory that
`latchdb init` created may vote, so three wiped directories cannot start a second history.

**Retirement.** The first design drops a closed stream from a token in exchange for a watermark bound. A watermark
stalls in a partition, so tokens would grow exactly when streams churn, and a token with such a bound could be refused
by a healthy replica on the wrong side. Instead a later batch of the same region names the closed stream as a
dependency. Any frontier with that batch implies the `Close`, with no bound to carry.
