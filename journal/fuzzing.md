# Fuzzing a replica

## Problem

A replica ignores most peer messages unless it is in the right state: an offer needs an outstanding request, and an
acknowledgement needs an uncommitted batch. `Replica` cannot be cloned, so every input must rebuild that state.

## Options

Each records a six-replica cluster, and replays a prefix of replica 0's inputs before the fuzzed messages.

| Recording | Steps | Result |
|---|--:|---|
| 1 ms of virtual time per turn | 2,200 | Heartbeats sustained each other and filled about 1,800 steps. No forwarded update occurred. |
| 1 µs per turn, and no batch or broadcast interval | 662 to 705 | 580 inputs/s. 178,000 libFuzzer inputs and 40,000 blind mutations found nothing. |
| The same, with replica 0 receiving a state delta, and 120 recorded steps after the input | 761 | 470 inputs/s. Blind mutation found three panics within 120,000 inputs. |

The wrong guess was that delivering the mutated message is enough. A mutated offer does harm only once its chunks have
arrived, and a false batch only once the origin appends again. The two changes of the last row were not measured apart.

## Bugs

All three need an untrue message, so no honest peer caused them.

| Panic | Fix |
|---|---|
| `Origin::handle_appended` drained more batches than it held, after a relayed batch of its own stream made its own holder acknowledge a later sequence. | Ignore a sequence that was never appended. |
| `adopt_streams` underflowed on a snapshot whose byte count was below the receiver's. | Subtract the old count, then add the new one. |
| The inbox overflowed on a snapshot's sequence. | `are_valid_streams` bounds numbers as message validation does. Checkpoints pass through it too. |

The other twelve targets found nothing.

## Can the targets fail?

With the default input counts of `cargo test`:

| Check removed | Caught by |
|---|---|
| `is_valid_message` and `is_valid_record`, together | `peer_messages` and `log_records` |
| The bound on a checkpoint chunk's length | `checkpoint_file`: an allocation of 876 MB |
| The bound on a frame's length | `peer_frames`: an allocation of 117 MB |

The last two are visible only because the crate's allocator refuses more than 64 MiB.

## Results

`scripts/fuzz`, one core per target of a shared AMD EPYC machine. No target failed. Edges are libFuzzer's `cov` figure.

| Target | Seconds | Executions | Edges |
|---|--:|--:|--:|
| `resp_requests` | 150 | 1,528,402 | 2,216 |
| `batch_requests` | 150 | 5,009,884 | 1,974 |
| `packed_items` | 150 | 2,362,679 | 6,340 |
| `session_token` | 150 | 7,803,568 | 455 |
| `schema_text` | 150 | 4,204,171 | 3,476 |
| `peer_frames` | 150 | 9,272,980 | 281 |
| `peer_messages` | 480 | 228,438 | 18,034 |
| `batch_payloads` | 150 | 1,185,624 | 4,463 |
| `snapshot_chunks` | 150 | 973,801 | 5,014 |
| `log_segment` | 150 | 2,917,037 | 687 |
| `log_records` | 150 | 180,211 | 10,872 |
| `checkpoint_file` | 150 | 2,816,258 | 538 |
| `checkpoint_chunks` | 150 | 261,866 | 11,167 |

With AddressSanitizer, 55 s each found nothing in `batch_payloads` (52,474 executions), `snapshot_chunks` (50,083) and
`packed_items` (170,085). The coverage of the three targets that run a replica had not leveled off.
