# An independent check of the network and the storage

An independent tester (a model) read the changes from `02290438` to `6c130f90`, and scripted the likeliest faults. The verdicts are model-labelled.
Every run had three cores of a busy machine, and each ran once, so no time here is a measurement of speed.

## Bugs

| Symptom | Cause | Fix and test |
|---|---|---|
| Forwarded updates got `UNKNOWN` after 3.5 s: 11 of 5,408 at 10% loss, each just after its link had moved from TCP to QUIC. | Datagrams overtook the messages in TCP, and the receiver took every lower request ID for a copy. | It keeps a bitmap of the last 16,384 IDs, and the same run then acknowledged all 7,123. `overtaken_forward_is_acknowledged` |
| Beyond the filter cache, a request for 30,000 absent keys, or 1,500 long ones, got `LAGGING` after about 200,000 loads. | A request needs all its absent names in memory together, and their set was emptied at 1 MiB. Before filters were paged, only one name in 1,000 went there. | The set holds the largest request, and expires by time. The same requests now take one load for each key. `absent_names_of_the_largest_request_are_remembered_together_and_then_freed` |
| In a region of five, the loss of a witness's disk during a removal raised no alarm. | See below. | `removal_is_unfenced_if_any_witness_can_register_at_the_group_of_the_leaver` |
| No run of `promise_check --old-binary` used QUIC. | It kept the proxy of the old release, which drops UDP. | It replaces that proxy. The new fault `datagrams` blocks UDP, reorders it, or cuts one link. |

### The witness in a region of five

The failure groups are {0, 3}, {1, 4} and {2}. With nodes 0 and 3 unreachable, the fences confirm the removal of node 0 only if no witness can register a new log at those two alone.
`list_unfenced_registrars` asked that of the first witness only. Node 1 has half a vote, and cannot, so its wipe needs no alarm. Node 2 has a whole vote, and can.
The model `removal_fence` assumes that a fenced member sees every new log, so the code broke the model's premise, and the model is unchanged.

I found no silent loss. Node 2 did commit with the leaver, and then lost its disk again. But node 3 raised the alarm when it returned, the removal did not succeed while node 3 stayed down, and
declaring node 3 destroyed raised the alarm too. **The cost of the fix:** like a region of four, a region of five now raises a false alarm if any witness loses its disk between the checks of such a removal.

### The misranked finishers

`mixed_finishers_leave_command_order` expects the order of the commands from the libraries too, which hide their retries. A finisher whose first attempt fails ranks by its retry, as the manual says.
I sent its requests while one to three replicas were paused for 1.8 to 2.6 s, which is about `RANK_DELAY`. Through the Python library, 6 of 12 requests were misranked, although every update was acknowledged in the end.
Through RESP, all 12 had failed updates, and the 50 finishers of keys without an `UNKNOWN` kept their order. The original run left no log, so that it had such a pause is an inference.
G4 had omitted the exception, and now states it. The script now [detects a retry](test-review.md#changes-since-6c130f90).

## What held

"No filters" is a private build whose filter cache is 0, so that every key outside memory needs a load. The simulator reaches that state only in its 1% of schedules with both a memory limit and eviction.

| Subject | Run |
|---|---|
| Datagrams, fallback and detours | `promise_check` with the fault `datagrams`: three regions with kills and cold keys; with spanning members; during the upgrade from 0.5.0 with partitions; with one and two shards across restores, with lost disks and no filters |
| Large regions | The same fault in two regions of 13 with kills, and in two of seven with TLS, a bulk load and changes of members. Both had no filters, and used RESP and both libraries. |
| A slow learner | One of seven replicas was paused for most of the run, and took four state deltas. Its reads never went back, and 3,000 counters and 2,000 tallies were exact after 380 batches. |
| Local deltas that are installed during their download, and the new congestion control | At `c30150e9`, two regions of five took 96 state deltas under a bulk load, with `datagrams`, `links`, pauses, kills and partitions. |
| A changing path | With rounds of 20 KB, the MTU fell from 65,536 to 1,500, 1,280 and 1,100 bytes. No seal took over 0.6 s. |
| No filters | 941 schedules, and 103 with a spanning region, all with eviction. `aged_keys.py` with six power cuts and a wipe, and `repair_cuts.py` with four cuts. |
| A corrupt filter page, without parity | At a running replica and at a start. Its keys, also new ones, got `UNKNOWN` or `LAGGING`, no answer was wrong, and the repair restored every key and event. |
| Deltas of new events, split maps, rank indexes and backup chains | Five runs of seven partitions, with seals on one side, kills and wipes. Totals, `CONTAINS`, `RANK` and `FINAL` equalled a model, also after a restore from the chain. |
| Wire versions 5 and 6 | A replica of this release among those of 0.4.0, or of 0.5.0 with version 6, does not become ready, and says why. Going back, and going on, lost none of about 2,000 rounds. |
| A stalling origin | One of nine was replaced within 4 s. Its writers' increments counted once, and one waited 1.9 s. |
| Query turns | A lone cold read took 0.8 ms at the median, as in 0.5.0. |
| Redeliveries | Beside a flood and across a cut, 60 pipelines of old wins, a new one and its `SEAL` kept their order. |

By reading alone, I found no fault in the wait table, the one load path, early frames, the remote-log rule, or validation without key reads.

## Not tried, or left

- Full disks beyond the simulator's, and a large heal under CUBIC.
- A path that limits the rate of UDP but not of TCP. By reading, any feedback counts as progress, so such a link never falls back. The proxy cannot emulate it.
- Beyond the filter cache, a request of 30,000 new rounds took 1.4 s, against 0.2 s in 0.5.0. Beside two other clusters, a third of them got `UNKNOWN` after 3.5 s.

## Changed tests

| Test | Verdict |
|---|---|
| `streams_are_replaced_within_10_s_after_a_split` | Weaker, and not repaired. A failing seed takes thousands of schedules to find, and lasts until the next change of the protocol. A script in which five regions each seal a keyspace during a split met the 10 s. |
| The two rolling upgrades with `replace_proxy` | As strict. The proxy is replaced before the load, and no check changed. They no longer start from 0.3.0 and 0.4.0, which cannot run beside this release. |
| The detectors of `removal_check_ends_with_its_request`, `removal_trusts_emptied_witness` and the two of the seal barrier | As strict. The edits are the same, and the earlier tests or cases remain. |
| The detector of `spanning_admission_needs_global_watermark` | As strict for the rule, which a unit test now checks directly. No test shows any more that a seal needs it. |
| `test_containers.py`, `test_s3_backup.py` | As strict. The prize passes through a rule too, and the backup still has 300 keys in three parts. |
| `alert_rules_and_manual_name_only_exported_metrics` | As strict. Each metric of the manual is exported by a cluster, except the capacity, which a unit test covers. |
| The scripts of damaged cold files, and `cold_files.rs` | As strict. They also damage the parity, so they reach the same path. |
| `abandoned_group_exhausts_memory` | Stricter for updates, which must never be refused. It no longer drops a group at the memory limit. |
| Three tests of the memory limit, such as `refuses_growth_at_memory_limit_and_keeps_serving` | They follow the new reserve of keyspaces that have not filled the memory, and each still expects a refusal. |
| `crash_after_any_disk_operation_keeps_every_event_of_a_split_map` | It requires one cold file instead of two, which still shows that the map is split. Its checks of the totals and ranks are unchanged. |
