# Are the changed tests as strict as before?

An independent reviewer (a model) compared each test with its earlier form. [Other tests](restored-tests.md) had been restored before.

## Tightened

| Test | What it had come to accept | Now |
|---|---|---|
| `retire_without_discarding` in `promise_check` | With shards, a refused retirement was repeated with `discard_events`. With any number, a later `RETIRED` was excused. | The keyspace must stay usable. If only some shards have retired it, the command must have said so, O10 holds for their keys, and the others serve theirs and deliver every event. Six planted violations cover that. |
| `upgrade_from_0_3_0_keeps_answers` | `WRONGREGION` during two outages, which is the documented reply. But it did so for every key and replica, also beside eu. | Only for the keyspace with a home region, at a replica that the outage separates from it. |
| `replay_counts_forgotten_increments_twice` | A plain `EXPIRED` for all 17,000 increments, since the runbook now sends only those with `not_counted` again. | The newest 4,096 must get `DUPLICATE`, and in the control all. |
| `flipped_bit_changes_final_value` | Any exit of the replica but SIGSEGV | Only an exit with the message about the checksum |
| `ioredis_seal_passes_earlier_updates` | It changed from `call` to the manual's function, so nothing showed that a `SEAL` still passes with `call`. | `ioredis_call_lets_seal_pass` has the old form, and is expected to fail. 47 of 100 keys lacked an update. |
| The mutation `acknowledgement_ignores_evicted_open_key` | It removed the condition for sealed keyspaces. It now removes that for tallies too, and its test uses a tally. | `acknowledgement_ignores_evicted_key_of_sealed_keyspace` is the old mutation, with a test of numbers. |
| `tally_without_event_ids_answers_neither_yes_nor_never` | It gained a value, but later tested only clusters with old origins. | Values without IDs must give the error in every cluster. |

Partial retirements are not rare when the command races with a keyspace's first events. Two runs that tried to retire every new keyspace had 5 and 4, and no violation.

## At least as strict

| Test | Reason |
|---|---|
| `fixture_checks.py` | It forbids every alarm again, in several statuses instead of one. It failed in 5 of 24 runs, through [a bug](bugs/first_audit_raises_false_single_copy.md) that is now fixed. |
| `readiness_gates_block_full_restart` | The old checks run unchanged in `default_readiness_gates_block_full_restart`. |
| `test_tutorial.py` | A whole transcript has the 30 s that each of its waits had. It repeats requests only from the outage on. |
| `test_containers.py` | The probes must pass after the bootstrap. Before it, `/health` must pass and the probes must fail. |
| `interrupted_rekeying_refuses_replay` | It gained an upper bound. The one extra win is that whose outcome was unknown. |
| `failed_finisher_lets_later_key_win`, `pooler_sends_rows_to_other_table` | Only the setup changed: one waits until SIGSTOP has taken effect, and the other copies an executable. |
| The longer cut in `known_core_support.py` | It makes the state delta certain, which the setup already required. The bound on its size is unchanged. |
| The digest law for saturated tallies | It is still an equivalence, and release 0.4.0 had no such IDs to digest. The join laws compare whole values. No digest reveals replicas that differ in those IDs. |
| `pinned_seeds.txt` | No seed was dropped. A claim moved into its finisher's batch, and the content of each of two claims grew by 3 bytes, which matches the sizes. The hashes cannot show that 0.4.0 reads them: `upgrade_from_0_4_0_keeps_updates` has a race for that. |
| The simulator's deadlines, and its waits for a `Close` and for requested seals | A missed deadline still fails the schedule, and the wait for seals is a new check. |
| The simulator's retirement that wins against a move | The excuse counts refused attempts too, but the checker does not, and reports their `RETIRED`. |
| The simulator's finishers of a destroyed home region | No origin can claim them. The count comes from the product, but covers only keyspaces with that home. |
| `lost_disks_accept_no_replay_with_member_down` | It is unchanged since before the fix. The fixed program takes its branch that starts eu-6 before the replay, so it no longer runs `accept-loss` with a member down. |
| `two_way_heal_restarts_delta` | It has accepted 60 s since its first commit, if no download is repeated. So it tests the repetition only on a machine that needs over 10 s, and never enforces G2. |

## Less strict, because the old test was wrong

Rule Q35 of `promise_check` accepts an acknowledged `SEAL` after an `UNKNOWN` whose retry got `SEALED`, once the seal of the keyspace has begun. The library has then finished that
update, so the `SEAL` passes nothing. A history cannot tell which of the two seals rejected the retry. `ordering/seal_passes_unknown_update_in_sealed_keyspace` tests the server's part.

## Tests that the later fixes changed

Three independent testers (models) compared these with their forms at `a5dcd6eb`.

| Test | Verdict |
|---|---|
| The three scripts of a move after a restore, and `pipelined_update_*` | As strict or stricter. The former no longer cover a move after `accept-loss`. |
| The simulator's tests of the end of a seal or a move | Mostly as strict. One dropped its cut-off member, and one accepts a replay that was refused, and checks that it is copied. |
| `survivors_with_slow_disks_forget_lost_region` | It passes without a yes while syncs block, which the fix requires. |
| The power loss of cold files | It requires their survival only with a checkpoint, which the fix intends. |
| `slowest_replica_urgent_backlog_grows` | Weaker. It bounds the memory instead of the backlog, and checks `LAGGING` only if the backlog reaches 3 million. The old bound contradicted `slow_replica_refuses_no_urgent_update`. |
| `disk_loss_during_removal_raises_logs_lost` | Weaker. It allows a refusal. Its journal entry argues that the old expectation was unsafe. |
| `region_without_remote_entries_refuses_rounds` | Weaker. It cuts the power instead of deleting every copy. |
| `slash_in_name_escapes_ban`, `isolated_replica_hides_ban` and three ban tests | Weaker. They set `key_layouts`, the first only after the sink has asked for it. |
| Two removal tests of the simulator | They run only under wire version 6. `fences.rs` covers version 7. |
| `replayed_seal_delivers_skipped_events` | Weaker, by a fourth tester. It follows the corrected procedure, since the fix changes only the manual and a message. |

## Two mutations that survived at `e8f10cc4`

Nobody independent has checked these changes.

- `spanning_admission_needs_global_watermark`: its test cut only sites 0 and 1. It now cuts site 0 from each other site in turn, and the cut from site 2 detects it.
- `reply_without_catalog_version`: `origin_with_an_old_disk_learns_of_the_seal_from_its_mirror` is unchanged, and passes with the mutation, probably because the origin now
  learns of the seal from its mirror's remote entries. The mutation names `addition_in_a_partition_makes_no_second_majority` instead. Six other tests and early schedules detect it too.
