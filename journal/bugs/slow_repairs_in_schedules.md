# Some schedules miss a deadline by a few seconds (open)

**Found by** the simulator, which reports them as `slow`: the condition holds later. The limit is 10 s after the heal unless another is given. Four waits have been removed, and the others remain.

| Seeds | Commit | Time | What took that long |
|---|---|---|---|
| 6948, 22001445, 22069526, 31011833, 31106326 | `a40f5f1` | 10.2 to 11.0 s | Consecutive catalog changes, each of which needs a seal |
| 50016620, 50018452 | `a359362` | 15.4 and 11.0 s | An inactive group, or an unfinished retirement or seal. They were not traced. |
| 50019333 | `a359362` | 10.6 s | The report of a repair after two failure groups were destroyed. It was not traced. |
| 50026609 | `a359362` | 11.6 s | The truncation of a full log, beside four operator requests. It was not traced. |
| 42022074 | `506fb6d` | 12.4 s | A closed key, beside an added replica, a new feed group and a keyspace seal. It was not traced. |
| 31003969 | `a40f5f1` | 16.2 s of 15 | Catalog changes after replacements, before the cluster went quiet |
| 22018618, 22081244 | `a40f5f1` | 10.8 and 11.4 s | Convergence with an inbox or a cache under 5 kB |
| 21005377, 22072023 | `a40f5f1` | 12.8 and 14.0 s | Renewals, for which `check-restart` waits |
| 20011448 | `d0034f9` | Under 12 s | With caches of 211 bytes, a state delta waited for the `FETCH_TIMEOUT` of `InstallGate`, which is 5 s. |
| 20022811 | `d0034f9` | Under 12 s | With an inbox of 3,699 bytes, no replica scanned its share of a state delta in time, and the download was abandoned after about 5 s. |
| 20010471 | `d0034f9` | 10.2 s | The replacement of a stream after two failure groups were destroyed |

Two more occurred between commits, and were not traced: a replacement took 13.2 s, and a new feed group beside an added replica 14.0 s.

## Three traces

Seeds 60012276, 60017261 and 60019020 at `d7b751b4` took 10.4 to 10.8 s. Each had three or four operator requests open at the heal, and then decided five to nine catalog versions in turn.

| Part | Time |
|---|---|
| From a proposal to its decision | 0.5 to 1.1 s |
| Conflicts of two or three proposers, which decide nothing | One to three versions in each schedule |
| Pauses without any proposal, before a change of the voters or the activation of a group | 2.0 to 2.6 s, one to three times in each |

The pauses match the backoff of 1.5 to 3 s after a conflict, and the checkpoints that those changes await. Two remedies were considered, and neither was tried. A shorter
backoff risks repeated conflicts between distant proposers. A barrier could outlive a change of the voters, but the replay of a loss relies on each barrier belonging to one catalog version.

At `7b63084f`, 16,989 schedules from seed 70000000 had no safety failure, one hang (70012020), and three slow ones: 70003399 and 70010614 took 14.4 s after a split,
and 70009358 took 11 s for its schema changes.

At `dfb39068`, 1,906 schedules of at most 12 replicas had no safety failure and no hang. Seed 1082000016 took 12 s to report the repair after a site
was destroyed. It was not traced. The test `repair_after_the_destruction_of_a_site_is_reported_in_time` runs it. Since wire version 7 that seed passes, without a fix, and no other seed has been sought.

**At c92c68e7,** 7,179 schedules from seed 91000000 had no failure. Of 611 from seed 1092000000, with a spanning region, two were slow, and were not traced:
1092000487 reported a repair after 11.2 s, and 1092000584 converged after 10.6 s.

## Two waits that were removed

Both of those seeds, traced at `b21f303e`, spent most of their time in the backoff of a voter change: three or four pauses of 2 to 3 s. It had two causes.

- Proposals voided each other at one spanning origin. [That origin now logs only the first](concurrent_changes_void_each_other.md).
- A task also backed off when its competitor had simply won the version, although that competitor needs no other. It now backs off only after a `Void`.
  `voter_change_that_loses_its_version_to_an_addition_does_not_back_off` took 3.3 s before, and must take under 1.5 s.

Both seeds then passed, but a seed gives another schedule after any change of the code. The backoff after a real conflict remains, so proposers in different
regions of a cluster without spanning members can still wait for it.

**At 75e620e8,** 20,448 schedules from seed 95000000, and 1,802 from seed 1095000000 with a spanning region, had no safety failure and no hang. Six took 10.2 to 12.6 s:

| Seed | What the trace shows |
|---|---|
| 95004905 | [A wait for entries that nobody had requested](install_gate_waits_for_unrequested_entries.md), which is fixed |
| 95008225 | With an inbox of 3,109 bytes and caches of 397, secondary sources released their snapshot shards unscanned, and each replacement took a second. Some replicas also waited for missing entries. |
| 95003501 | Nine catalog versions in turn, for four operator requests. Each took 0.7 to 1.1 s, and one 3.3 s. |
| 1095000356, 1095000624 | Catalog versions 2.3 to 2.8 s apart, after the addition of a replica. The cause of those pauses was not traced. |
| 95001961 | After a double loss, empty batches filled a log of 22 kB faster than the checkpoints truncated it. |

## Idle snapshots blocked the scans of later deltas

Seed 98002268 at `02290438` took 10.8 s after a split. A source scans an assigned snapshot shard only while it holds fewer snapshots than its limit, and keeps each for 10 s after its last request.
Five deltas had brought the secondary sources of one region to that limit. Each then let the next assignment expire after 1 s, and the receivers tried five of them in turn. Seed 95008225 looks the same.

A source now releases its least recently used snapshot when an assignment needs the memory, if that has been idle for 0.5 s.
In `idle_snapshots_delay_no_later_state_delta`, the sixth of eight heals took 1.6 to 1.8 s before, and takes 0.6 to 0.8 s like the others. That test replaces the one that ran the seed.
