# An independent check of replication

A model that had written none of it tested the changes from `6c130f90` on, and its verdicts are model-labelled. It found no lost update, wrong answer or broken session.
Every run had three cores of a busy machine, and ran once, so no time here is a measurement of speed.

## Finds

| Symptom | Cause and fix | Test |
|---|---|---|
| A state delta took a second longer for each source that had served five others within 10 s. One schedule needed 10.8 s after a split. | [Idle snapshots blocked assigned scans](bugs/slow_repairs_in_schedules.md#idle-snapshots-blocked-the-scans-of-later-deltas). The least recently used one is now released. | `idle_snapshots_delay_no_later_state_delta` |
| After a restore, a rule never finished. Its origins each made about 26,000 loads. | One key filled the read cache alone, and a full cache protected no key, so it was evicted before each retry of its update. The last loaded key now stays for 1 s. Closed keys from 4 MiB on are pinned, so this needed a memory limit of at most some tens of megabytes. The schedule itself was not repeated with the fix. | `keys_that_each_fill_the_read_cache_stay_until_their_retry` |

Two more schedules were flagged. In one, the checker demanded the event of a race's seventh finisher, because no group had received the five winners. That schedule passes since the checker counts such winners.
The other reported the repair of two destroyed failure groups after 10.4 s. That is a [known symptom](bugs/slow_repairs_in_schedules.md), and I had replaced its build before I could trace it.

## Lower thresholds

Small tests rarely reach the new mechanisms, so most runs used a temporary build with lower thresholds and the same rules.

| Mechanism | In that build |
|---|---|
| [Number blocks](number-blocks.md) | Every bulk section is packed, in any cluster. |
| [Redeliveries](redeliveries.md) | One contained event makes a flood, three quarters of the time. |
| [Slow learners](slow-learners.md) | Half of the learners join nothing for 0.9 s, and request a replacement after 0.3 s. Most regions of four or more have learners. |
| [Held frames](remote-log-waits.md#relays-hold-frames-in-large-regions), [slow carriers](even-forwarding.md) | Relays hold frames in regions of any size. In a large one, a seventh of the members rate themselves slow, in rotation. |
| [Immediate answers](unbatched-reads.md) | The simulator tries one for every query without `WAIT`. |
| Early outputs, congestion marks and [file copies](file-copy.md), each once it existed | Any queued section is postponed, and makes a queue long. Any replica that starts behind copies files, and most schedules evict every key. |

## What held

| Test | Configurations | Reached |
|---|---|---|
| The unchanged simulator | 234 new schedules, of which 14 had a spanning region | |
| The simulator with lower thresholds | About 3,900 schedules, of which 96 had a spanning region, and 405 were chosen for the loss of two failure groups or a region | Over 1,100 file copies |
| `promise_check` with lower thresholds, through RESP and the Rust library, and in all but one run the Python library | Two regions of seven during the upgrade from 0.5.0; one and two shards across restores, with failing syncs; spanning members with disturbed datagrams; two regions of 13; lost disks with cold keys and partitions; a restore with TLS, spanning members and changes of members; two shards with learners under a flood | 749 replaced backlogs, 244 confirmed copy checks, 79 file copies, 26 congestion marks |
| `power_load.py` and `aged_keys.py` with lower thresholds | Learners with eviction and deltas; the upgrade with wiped disks; wiped disks with eviction | 49 power cuts in `power_load.py` |

## File copies on real processes

These runs used the unchanged rules, with a low `file_copy_threshold_bytes`.

| Symptom | Cause and fix | Test |
|---|---|---|
| A SIGTERM just before the restart was lost, and the replica kept running. | No task awaited it any more, and `exec` discarded its notification. From the decision to restart on, the handler itself exits. | `restart_after_file_copy` |
| The replica exited with status 1 instead of restarting, after its executable was replaced. | The path of a deleted executable does not exist. It now falls back to `/proc/self/exe`, which keeps the running release, and restores its process name. | The same |
| On links of 3 Mbit/s, an empty spanning member abandoned two copies, and served after 39.7 s. With a state delta alone it took 8 to 16 s. | Spanning members copy between regions, where a piece took longer than the retry interval of 1 s, and the source counted as silent after 3 s. They now wait 5 s and 15 s. The copy of 7 MB then completed, after 31.1 s. | None: only those runs |
| By reading, one retry could cause further ones without end. A pause of 1.6 s at 20 Mbit/s did not show it. | Duplicate pieces did not postpone the retry of those that were queued behind them. Every reply now does. | `missing_piece_is_requested_again_only_after_the_replies_have_stopped` |

| What held | Result |
|---|---|
| `promise_check` with lost disks under sessions and feed consumers: with TLS, with two shards, and with spanning members | No violation, with 3, 8 and 6 copies |
| The source is killed, frozen, stopped or restarted during a copy of 40 MB; the receiver gets SIGHUP or SIGTERM | It served within 5 s of a fault of the source, and all digests were equal. |
| Empty replicas of either release beside one of 0.5.0, and after all were upgraded | Only state deltas before the activation. After it, each of the three in turn copied the cold files of 0.5.0. |

The receiver that got SIGTERM exited only after its shutdown timeout of 10 s. Probably it waited for the `Close` of its previous stream, which it cannot apply during a copy. That is left open.
No run copied a checkpoint that 0.5.0 had written, because the source wrote a new one first. None copied more than 45 MB.

## By reading only

- Every reader of a payload splits it first, so none mistakes a number block or a congestion mark for a record. Neither is written before wire version 8 is active, so a downgrade before that meets none.
- A relay's frame claims only what it has applied, and a checkpoint needs an empty queue, so the claim stays on a disk of the region.
- An immediate answer omits the gateway's removal of `SHARD` from a ranked query. The store accepts only index 0, which the gateway has checked, and any other takes the usual path.
- Replicas that stall cannot all stop being routable, because half of a region must be better.
- A copied checkpoint must dominate the receiver's table, and a source whose digest differs offers no files.

## Not tried

- A downgrade with real processes, and narrow links or the Rust library's faster replica beyond the runs above.
- The schedules of CI still reach no copy check or immediate answer, and pack only in clusters of 12 or more.
