# Checking histories

## Problem

The guarantees must be tested from outside, by code that cannot share a bug with the server. The same checker has to
run a million times on simulated histories of a few hundred events, and once on tens of millions from real machines,
whose clocks differ.

## Options

| Option | Outcome |
|---|---|
| Search for an ordering that explains the history, as linearizability checkers do | Not built. The search is exponential, and the guarantees promise no order. |
| Replay the history on the `lattice` crate | Not built. A wrong join would be wrong on both sides. |
| Two bounds per answer, from a separate model | Chosen. One sort and a few sweeps per key: 345 to 392 ns an event in memory. |

A file is read twice: once to assign line offsets to partitions by key, and once to check the partitions in parallel.
30 million events (7.4 GB) took 25 s and 1.8 GiB on 8 threads. Keeping the parsed events instead would have needed an
estimated 8 GB.

A broken upper bound does not say which promise failed. The checker therefore replays the key on two faulty models, one
that applies refused updates and one that counts duplicates, and names the one that explains the answer. Replays happen
only after a violation, and at most three times per sweep.

## What was too weak at first

- **Unknown increments hid lost ones.** The workload abandons requests on purpose. Most of those take effect, so a
  long-lived counter sat well above its lower bound, and losing a few acknowledged increments would have passed. The
  recorder now repeats every increment after the first final reads, which makes both bounds equal.
- **The convergence deadline started too late.** It counted from the end of the last session, whose last query could
  wait for seconds. It now counts from the last update or heal.
- **Final reads can race with an unknown update**, which may take effect after the digests were first equal. The
  recorder reads the digests again afterwards, and repeats the reads if they changed.
- **A partition of fixed length did not always cause a state delta.** Sessions stall on `LAGGING` during a partition,
  and 8 s sometimes stayed below the 64 KiB threshold. Those partitions now last until 6,000 updates are acknowledged,
  and the threshold is 16 KiB.
- **Checking only after the heal missed stalls.** All tests and 25 random schedules passed while a replica that had
  caught up by state delta could leave a stream open for as long as another replica was cut off. It took both a seal
  during the fault and the smaller threshold to show it, in 10 of 12 runs.

## Evidence that it can fail

Each check has planted violations in `tools/checker/tests`. On real processes, rolling back all three disks of a
region by 2 s tripped 7 checks, with 2,991 violations.

## Speed

| History | Time | Peak memory |
|---|---|---|
| 300 events in memory, one thread | 0.10 to 0.12 ms | |
| 30 million events on 5 million keys, a 7.4 GB file, 8 threads | 25 s | 1.8 GiB |
| 30 million events on 100 keys, 8 threads | 26 s | 2.0 GiB |

These are single runs of `cargo run --release -p latchdb-checker --example measure_speed -- EVENTS KEYS [FILE]` on a
shared 32-core virtual machine. The events of one key, and all compound queries and feed pages, must fit in memory.
