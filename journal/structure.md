# Grouping the code by subject

## Problem

`replica` had 46 files at its top level, and `replication` 38. The fault scripts were grouped by symptom, so a change to
membership could not run only the scripts about membership. About 30 terms were private to this project.

## Options

| Option | Result |
|---|---|
| One directory for each subject, with full paths such as `crate::fetch::inbox` | Chosen. A path says where its file is. |
| Re-export each subject's types from its `mod.rs` | Not built. It would give every type two names, and hide no field. |
| Divide `replicator/` among the subjects | Not yet. Its files are methods of one type, so moving them would make its fields visible to the whole crate. Each subject must first own its state. |
| pytest with xdist for the fault scripts | Not built. Tags and an order took about 20 lines in the present runner, which also ends every descendant of a script. |

The moves and the renames are separate commits, which were generated by programs from a table of paths and one of terms.
They could therefore be rehearsed while bugs were still being fixed in the same files, and generated again afterwards.

## Owners

| Type | Owns | Left outside, and why |
|---|---|---|
| `VotingState` | Every change of this process's incarnation, of `can_vote`, and of its vote on truncation. Those were seven fields of three types. | `LogHistory` describes earlier processes. `is_empty_in_minority` is derived, and has no transitions. |
| `MemberPoll` | The round ID, the replies and the retry time of ten exchanges | Addressees and quorums differ in each, so a type that also sent the messages would have needed a callback for everything. The witness survey has one timer for each peer and one round for each stream. |

In 247 schedules, every count of `--coverage` was the same before and after these two types, and so were two whole traces.

## Terms

| Before | Now |
|---|---|
| deposit; renewal | shutdown record; rotation of an incarnation |
| founder; starter | initial member; genesis proposer |
| substitute; marker; pin | loss record; recovery dependency; merge dependency |
| assistant; share | secondary source; snapshot shard |
| hold | suspension of finality |
| contest; entrant | selection; qualifying key |
| `Exception`; `Part`; `Gains`; `Auditor` | `ValidationOutcome`; `SubRequest`; `PendingIncrements`; `DigestChecker` |
| The crates `storage` and `repair` | `disk` and `state-transfer` |

"Permit", "race" and "finisher" stay, because the manual and the directory `permits/` use them. So do the stored variants
`HoldFinality`, `HoldSeals` and `SetHoldEnd`, and the log field `share`.

## Wrong guesses

- I expected that renaming a field cannot affect a format, since postcard is positional. But the reply to an admin request has
  field names, and the pinned samples derive their values from them. `founders`, `assistants`, `assistant_candidates` and `deposit` keep their names through
  `#[serde(rename)]`. The pinned samples caught the last three.
- One word had several meanings. "Marker" also ends a log segment, and "pin" also keeps a key in the read cache, so each rename
  is limited to the files of one meaning.
