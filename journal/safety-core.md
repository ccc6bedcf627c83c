# A crate for the safety rules, and its model check

## Problem

The rules that decide whether an answer can be wrong were spread over `replication`. Every function took `&mut Context`,
which held the clock, the failure detector, the load estimates, the random generator and the outbox. A reader could not
tell which lines a guarantee rests on, and the only way to run them was the whole simulator, which samples.

## Options

| Option | Outcome |
|---|---|
| One state machine with an output queue, as in raft-rs | Not built. Policy sits between the steps: which mirror gets a batch, when a ballot is repeated. The core would have needed those timers, or callbacks. |
| Separate values (`OwnStream`, `HeldStreams`, `Proposal`, `Truncation`) that return effects | Chosen. `Effect::ReplyAfterSync` carries a record and its reply together, so the order is in the type. |
| In `replication`, a struct of borrowed fields for each part | Not built. Most parts read nearly everything. One read-only `ClusterView`, with `&mut` arguments for the outbox and the generator, shows what a call can change. |

## Did the extraction change behaviour?

Schedules are deterministic, so the coverage counts of each seed were compared before and after. At first nearly all totals
differed. Two causes were harmless: nesting `Request` and `Reply` adds a byte to those messages, and the answer to a
ballot for a closed stream moved to the control lane. With both neutralized, 196 of the first 199 seeds were identical.
Two diverge at a truncation, probably because a round now reads the size of the log once, before it frees records. The
third has the same sequence of events and another count, which was not traced.

## The model check

One model of everything is out of reach, so there are three, each assuming what the previous one shows.
[The last section](#invariants-and-bounds) has their bounds. What made them fit:

| Step | Effect |
|---|---|
| Intern each replica's state, and memoize its transitions | The code under test runs once for each distinct input. Closing explores about 250,000 states a second in a test build. |
| Requests stay in the network, and replies arrive at once or never | No queue orders in the state |
| In sealing, an origin may have applied any frontier at each append | Replicas have no state, and the order of delivery disappears. It also allows a frontier to move backward, which is safe too. |
| In storage, keep of a wiped replica's catch-up targets only the states in which it may report | With unlimited disk losses and the targets themselves, four replicas did not finish in a minute. |

`stateright` was not used: with the memoization outside it, what remains is a breadth-first search of 25 lines.

Wrong guesses:

- Three batches seemed enough for sealing, but the mutant that ignores the inherited watermark needs a fourth. The model
  now starts after one admission.
- A mutant that votes from memory at any time survived 10.8 million states. With one failed log and one old disk, every
  quorum of three still has an intact holder. The rule matters from two failed logs on, which is beyond the bounds, so
  only unit tests cover it.

The storage model found four faults in the first version of the [two-copies predicate](two-copies.md).

## Invariants and bounds

`crates/stream/tests/model/` explores every reachable state of four small models that run the production code of the
`stream` crate. Each has mutants or mutations that must violate an invariant. The bounds below run with the other tests;
`cargo test --release -p latchdb-stream --test model -- --ignored` checks larger ones.

| Model | Invariants | Bounds in CI |
|---|---|---|
| Closing | A stream has one `Close`, which covers what is committed or applied. Each committed batch is in two logs. After two rollbacks, the `Close` keeps what a witness has, and the loss is detected. | Three holders, and two. Combinations of up to two batches, two ballots, two restarts, two old or empty disks, a failed log, two destroyed holders, and a commit after the origin has restarted. |
| Sealing | A final key has every update to it, at every frontier. Adopting a table equals replaying it. | Three streams, three batches, a `Close` that may discard an admission, up to two admissions, an added region, and any timestamps and watermarks up to 3 |
| Forgetting | A table that forgets has the counted bounds, the frontier and the successors of one that does not. | Four streams, and any four entries after the first admission, with any forgetting in between |
| Storage | A counter equals its applied increments after any adoption. The region can always converge. Replicas with equal checkpoints can truncate them. | Three replicas and three streams, or four and two. Two disk losses, the second after a passed audit. With four, an added or a removed voter, and a disk loss during that change. |

The models in `tools/models` check the rules of other protocols, without the production code.
The models do not cover their interaction, retirement, a failed disk of two holders at once, or liveness. Storage stands
in for the store's counter column with a number that is joined by `max`.
