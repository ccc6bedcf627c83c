# Independent checks of release 0.4.0

## The transient alarm

One earlier run of `power_load.py` ended with the alarm `single_copy`, although the test first waits for `two_copies` at every replica.
Polling each status every 4 ms through 85 power cuts explains it. About a third of the processes reported `single_copy` after their start, because
the first audit can end before the third replica has answered. In 51 of those 63 processes, a status then had `two_copies` together with the
alarm, and the next one had no alarm unless the power was cut first. `redundancy` is computed for each request, but alarms are updated by a timer, every 20 ms.
The test reads the alarms directly after its wait, so it can fall into that interval. No copy was missing, and the test is unchanged.

## Edits to existing tests

A reviewer (a model) who had written none of them read the edits to existing tests from `75b4de3f` to `9e83eda0`. These checks are looser. The other edits add
checks, follow moved pages or adapt to changed signatures.

| Commit | What is looser | Earlier review | Judgement |
|---|---|---|---|
| `2009fe2e` | Q35 ignores a transient error if the identical update succeeded later in the pipeline, before the `SEAL`. | A second tester approved it. | It follows the manual. |
| `2009fe2e` | G18 accepts a reported loss for a query after a region's destruction, while a keyspace that its exchange queries is moved or sealed. | A second tester approved it. | It follows the manual. It also excuses the other queries of that exchange. |
| `f4fc085d` | With `--old-binary`, `aged_keys.py` sends no `CONTAINS` of a tally, not even to the new release. | None is recorded. | Release 0.3.0 rejects that query. Runs without the option still check it. |
| `259f246a` | After the outage begins, the tutorial's test repeats every transcript, not only those with `FINAL`. Before it, it now repeats none. | None is recorded. | It follows the tutorial. |
| `259f246a` | The transcripts of the README and of the commands mask feed cursors and event IDs. | None is recorded. | Neither had an event ID before. |

## One failure of the demo's test

A test of `latchdb demo` failed once in 26 runs, and its output was not kept. It did not recur in 360 runs of the command, or in 111 runs of both tests of the
demo, with four at a time on four cores. The cause is unknown, and nothing was changed.

## Earlier releases

| Check | Result |
|---|---|
| `earlier_releases_with_moves_open_whole`: two regions of the real 0.1.0, 0.2.0 and 0.3.0, and their backups. From 0.2.0 on, they have cold data, a race, a finished and an unfinished move. | All 10,332, 10,532 and 10,532 rows and events are equal after the start, the activation, a restart and the restore. |
| The tests of the Python client of 0.3.0, against `b1758c47` | 140 passed, and 1 was skipped. |
| Its documented commands, examples and conformance suite, without the Rust driver | 55 passed. Two differ as expected: `--version`, and the new field `tally_total` of an export. One more needs the Rust driver. |
| A history through that client, under overload, at the memory limit and with faults | 21,388 acknowledged updates, and no violation |
| The commands for the status, the schema, members, imports and backups of each release against the replicas of the other, before the activation | All work. After it, `replica add` and `remove-region` of 0.3.0 fail with "the join catalog is malformed". |

The first version of that script killed a replica and then began a move. The move was refused, so the script passed without an unfinished one. It
now requires that the source refuses updates.

`scripts/test-install` had no package of the executables, and ran the connector's example with only one Python installation. `scripts/build-packages` now
reuses its build, which adds 12 s, and the examples of both installations run at once. At `b1758c47`, the demo passed its 15 checks, and `bench run`
found no wrong answer in three regions, also with spanning members and two shards.

## Power loss and overload, before the final code

These runs used seven builds from `b1758c47` to `9e83eda0`, on a machine with 50 to 200 runnable threads for 32 cores.

| Test | Amount | Result |
|---|---|---|
| `power_load.py` | 10 runs, 621 cuts | No loss and no alarm |
| `aged_keys.py`, also with paced and routine eviction, and beside 0.3.0 | 8 runs, 81 cuts | Equal to the model. One more had no cold file, and one sent `CONTAINS` to 0.3.0. |
| `repair_cuts.py` | 6 runs, 52 cuts during a state delta | Equal to the model. One more filled its memory limit, so the test now takes a number of generations. |
| `promise_check` with `flood`, `memory` or an upgrade | 21 histories, 482,000 acknowledged updates, 41,000 recorded `OVERLOADED` | No lost update and no wrong value. Seven had the violations below. |
| `bench run` at 2 and 3 million updates/s against three replicas on two cores, with a restart | 2 runs | No wrong answer, and no violation in their histories. The first refused 8.1 million statistics, and no win or result. The second was at its memory limit, and refused those too. |

- One history had the [`SEAL` in a sealed keyspace](bugs/seal_passes_unknown_update_in_sealed_keyspace.md), before its fix.
- Six had replies after over 5.5 s. In one, the history did not yet record a throttled replica as paused. In one, turns of 4 s had no CPU time. Four had the long turn of the
  [scan of the log after a restart](bugs/restart_with_inactive_group_scans_log.md), which a profile of one of them identified.
- One of those also had `Q25-false-err`. A Python request for a keyspace that was just being added got `ERR` for some increments, and `OK` for others of the
  same key. The rule counts those as an earlier use by the session. That is probably too strict, and it is unchanged.
- Reading the changes found that [a backup blocked eviction](bugs/backup_blocks_eviction.md).

## The final code

| Commit | Power loss | Histories under overload and at the memory limit | Rolling upgrades from 0.3.0, through the activation |
|---|---|---|---|
| `8f6588f0` | 244 cuts in `power_load.py`, 10 in `aged_keys.py` and 7 during a state delta: no loss | 4, with 97,507 acknowledged updates and 18,954 recorded `OVERLOADED`. One reply took 5.8 s, and nothing else was violated. | 2, with 44,126 acknowledged updates and no violation |
| `0f0e629e`, which adds the fix of the scan of the log | 41 cuts: no loss | 2, with 32,106 and 7,288, and no violation | 1, with 16,793 and no violation |
| `335da757`, which adds `d660a388` | 32 cuts: no loss | 2, with 44,479 and 9,356. One [`SEAL` passed a failed `FILL`](bugs/refused_duplicate_fill_lets_seal_pass.md). | 1, with 32,688 and no violation |

The late reply followed a restart, and that run had turns of up to 3.9 s, like those of the scan. The five scripts that open earlier data and fixtures hold at `8f6588f0`,
and so does `upgrade_from_0_3_0_keeps_answers`. No run combined power loss with spanning members or shards, or `flood` with shards.
