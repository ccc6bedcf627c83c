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

## Tests that the last fixes changed

An independent tester (a model) checked these. It built nothing, so the verdicts on Rust tests and mutations come from reading. "Ran" means on the programs of `e46e4921`.

### Changes from `847ae2e2` to `4f79278c`

| Test | Verdict | Reason |
|---|---|---|
| The mutation `late_increment_skips_cold_key` | **Weaker** | It now removes the deferral. Its old edit, `!can_join` in `fetch/inbox.rs`, has no mutation any more. That check still protects late increments before wire version 7, and when the deferred ones reach their limit. |
| `SetEviction` in the store's `convergence.rs` | As strict in its assertions, with other coverage | It now always evicts closed counters. The random histories thus cover deferred increments, but no longer eviction without that setting, as under wire version 6. |
| `ioredis_slot_refresh_lets_seal_pass` | As strict | It has the manual's former function, because the new one would hide a regression of the server. Two other scripts run the new one. Ran. |
| `rotation_ignores_failed_schema_fetch` | As strict | The relay delays the request that the command now sends. Ran, and the fetch did fail. |
| `new_keyspace_pipeline.py` | As strict | `read_local_schema` sends the request that `schema show` used to send. |
| `current_schema_after_restore_pays_twice_in_old_cluster`, `moved_event_ids.py` | As strict | The setup moved into a function unchanged. |
| `change_of_an_open_value_is_detected`, `change_of_a_large_closed_value_is_detected`, `token_is_refused_if_an_undetected_rollback_..` | Stricter | They lost `should_panic`, and keep their assertions. |
| `logged_update_that_is_applied_after_a_mark_makes_the_event_old` | As strict | The setup follows the divided scan. The assertions are unchanged, and a second test marks the key during the scan. |
| `retry_at_an_origin_whose_clock_is_behind_..` | As strict | Both assertions moved into a callback. |
| The changed tests of `cold_data.rs`, `remote_log.rs`, `repaired_losses.rs`, `tie_pledges.rs` and `late_increments.rs` | As strict | Their steps moved into functions, with the same parameters and assertions. |
| The table of `ban_keys.rs`, `stored-7.txt`, `stored_types_keep_their_encoding` | Stricter | They only gained rows. The new layouts name other keyspaces than the old rows. |
| The simulator's `links_without_gossip` | As strict | It is empty unless a test fills it. |
| The simulator's `invariants.rs` and `lost_logs.rs`, and `outdated_replica_reads_an_activation_..` | As strict | Only types changed. |
| The tests of `shards/discovery.rs`, `test_shard_table.py` | As strict | The former call `record_regions` where the library does. The latter only gained a test. |
| `expected_failures.txt` | Stricter for old scripts | Eight must now hold, and the five additions are new scripts. |
| `earlier_move_expires_replayed_increments` | As strict in its assertions, but it drops a case | It gained a second check. In the first too, the writer now increments the source before the move, so a writer that was unused until the move is no longer covered here. |
| The 2 s wait in the simulator's `Removal` round | As strict in its checks | The round then knows whether a removal took effect, and excuses nothing. Its later deadlines start 2 s later after the faults. |
| `messages-7.txt` | As strict | Only `ForwardWithTimeouts` changed its encoding and gained variants. No release has that version. |
| `overload.rs`, `minority_limit.rs` | As strict | They only gained tests. |

### Earlier changes

| Test | Compared with | Verdict | Reason |
|---|---|---|---|
| `retire_without_discarding` in `promise_check` | The parent of `d18ecc6d`, since `a40f5f17` lacks it | As strict with one shard. With several, weaker by a documented case. | It never discards events. It accepts a partial retirement only if the command reported it and some shard kept the keyspace. O10 applies to the other shards, and only their keys may get `RETIRED`. |
| The simulator's `Removal` round | `a40f5f17` | As strict | Apart from the wait above, `removal.rs` is identical. The excuse is deleted, and any `logs_lost` after the round is a violation. |
| `replica_finds_another_shard_after_all_its_seeds_are_replaced` | The parent of `833b7475`, since `a40f5f17` lacks it | Weaker, because the old test was wrong | It repeats only the `UNKNOWN` about the vote, which one step produces. Every other error fails it. |
| `logs_are_truncated_after_the_crash_of_any_voter_while_any_failure_group_is_down` | The parent of `4ec0b297`, since `a40f5f17` lacks it | As strict | It has the three groups, the simultaneous stop and the 4 s again. |
| `test_ban_on_one_side_of_a_partition_has_one_outcome` | `a5dcd6eb` | As strict, together with `test_no_sink_proposes_to_pay_during_a_partition` | That test has the old assertions about the partition and the other player. The conflicting `pay` now comes from a real sink. |
| `power_loss_contradicts_no_answer` | `a5dcd6eb` | As strict in its assertions | Its disks skip syncs instead of blocking them, because a blocked sync now gives no yes. `survivors_with_slow_disks_forget_lost_region` covers blocked syncs. Ran. |
| The test of the mutation `spanning_admission_needs_global_watermark` | The parent of `544dae73` | Stricter | The cuts include the old one, with the same bound, and the edit is unchanged. |
| The mutation `reply_without_catalog_version` | The parent of `544dae73` | The same edit, with weaker evidence | Its new test concerns voters after an addition. No named test shows any more that the check keeps an origin with an old disk from missing a seal. |
| `expected_failures.txt` | The parent of `544dae73` | Weaker | It gained `slowest_replica_urgent_backlog_grows`, a known issue. `c668be71` no longer lists it. |
| `import_with_stale_schema_pays_again` | The parent of `5a8b88c7` | As strict | The same pair is cut off before the schema change. Ran. Its minority case still fails on release 0.4.0, with 100 events. |

### Proofs

| Entry | Verdict | Reason |
|---|---|---|
| `false_name_statement_pays_twice`, `false_replay_statement_delivers_skipped_events` | Hold | The restored cluster has the same input in both histories. Ran: each script fails, and its control holds with the same steps after the restore. |
| `retired_round_drops_win_of_accepted_result` | Holds, if a connector cannot delay a retirement | The two executions then differ only in the deleted round. The entry rejects such a delay for its cost. |
| `lost_increments_cannot_be_replayed` | Holds against its patch, but proves no impossibility | It outlines a safe handover itself. The tests in the patch were not run. |
| `survivors_in_two_regions_drop_lesser_sum` | Holds for the stored format | Both histories give 5 and 3, with totals of 7 and 6. The paragraph about a bounded record is an argument from cost. |
| `writer_of_dark_region_is_refused_elsewhere` | Holds for the present writer IDs | Once any writer is forgotten, an unknown ID can be new or forgotten. |
| `idle_feed_consumer_splits_session` | Holds | A key that both sides have updated defeats a token for each side. |
| `retry_with_earlier_clock_reorders_finishers` | Holds for the present requests | It assumes that no request says which attempt it is. So it does not show that a round trip is the only remedy: an attempt number from a library is not considered. |
| `restart_forgets_removal_in_other_shard` | Holds | It needs a replica that reaches no other member of that shard. It does not exclude a check while those are reachable. |
| `restart_with_group_down_in_region_cut_fills_log` | Holds for the first limit | An old disk is within the fault model, so the peers cannot tell the two executions apart. The entry calls the second limit removable. |
| `third_disk_fault_raises_logs_lost` | No proof | It excludes only a later fetch by the witness. The earlier proposal, that `check-restart` fails while a loss record is open, was deleted without a refutation. The case of a region of four follows from the rule for fences, which was not checked. |
| `finished_seal_accepts_no_replay` | No proof, and it claims none | It names a patch that removes the limit. |

After that review, the three losses of coverage were repaired, which nobody independent has checked. The mutation `batch_is_joined_before_its_cold_keys_are_loaded` has the old edit,
with a unit test. One node of `convergence.rs` evicts as under wire version 6. `earlier_move_expires_replayed_increments` has its original case as a third check.

Nobody independent has checked these three either. The two scripts of a master change in ioredis delay the `TALLY` in the client, instead of freezing the master, which failed in 4 of 19 setups.
`full_replica_becomes_a_learner_and_still_refuses_growth` has seven replicas instead of three, since the handover in smaller regions was undone.

## Release 0.6.0

The verdicts are model-labelled. They cover the existing tests that changed since `02290438`, and come from reading the changes. Nobody independent has checked the repairs.

| Test | Verdict | Reason |
|---|---|---|
| `alert_rules_and_manual_name_only_exported_metrics` | Weaker without justification; repaired | The manual hid six link metrics by omitting their prefix. Three regions with a cut link now export five, and a unit test covers the capacity. |
| `second_copy_hides_the_retransmissions_of_the_first`, and four other load tests with packet loss | Weaker without justification; repaired | They had lost TCP, which remains the fallback. They run over both transports. With the second hub disabled, the first one fails with 134 late answers. |
| `seals_take_under_250_ms_in_the_second_after_a_heal` | As strict | It expects a known failure, now over the default transport. |
| The simulator's `move_outcome` check | Weaker without justification; repaired | A dropped feed counted as the retirement of the source. |
| `EXPECTED_REJECTIONS` | Weaker, justified | Deadlines and drops reject moves. The two entries now quote those errors, but nothing checks that the source has a deadline or a drop. |
| The simulator's convergence checks and fingerprint | Stricter | Rules, deadlines and appeal windows must finish within the same limit. New draws change what each seed runs, and seeds with a rule omit moves and region removals. |
| The checker's retirement checks | As strict | The exemptions apply only to a dropped feed. |
| `follows_an_incomplete_round_through_the_seal_of_its_keyspace` | Weaker, justified | One stopped replica no longer blocks the seal, so a region stops. The error must name any replica of it, not an exact one. |
| `ban_recipe_pays_quest_prize` | As strict | It sends the same win as the deleted clan recipe did. |
| `test_recipe_counts_each_win_of_a_clan_once`, the recipe for two conditions | Deleted, and as strict | The manual has rules in place of the clan recipe and the relay. |
| `retry_after_retirement_drops_win`, `check_moved_keyspace` of `late_result_counts_after_retirement` | Deleted, justified | A source cannot combine a fill with other updates, and the keyspace of a rule cannot move. |
| `retired_round_drops_win_of_accepted_result` | Stricter | It is no longer an expected failure. It repeats the retirement, which waits for the rule. It does not assert the absence of dead letters, as the deleted script did. |
| `test_late_result_is_a_dead_letter_and_no_win`, `test_first_attempt_after_the_retirement_of_its_round_is_no_win` | Weaker, justified | The late result now repeats the ID of a match, since that is its key. The advice to send wins by hand is gone. |
| The other connector tests, and the tournament example | As strict | The assertions apply to rules. The invalid index moved to a new test, and three unit tests moved unchanged. |
| The upgrade scripts, the session checks of both libraries, the unit tests of forwarding, `removal_that_timed_out_raises_no_alarm_after_the_loss_of_a_disk_that_it_has_checked`, `witness_that_was_cut_off_between_the_checks_of_a_removal_is_not_removed`, the mutation `minority_baseline_is_estimated` | Weaker or deleted, justified | They lost only cases of [wire versions 5 and 6](dropping-wire-versions-5-and-6.md). |
| `interrupted_rekeying_refuses_replay`, `repeated_removal_hides_no_loss_of_a_disk_that_it_has_yet_to_check` | As strict | The setups differ, and the outcomes are the same. The first waits 40 s in place of 20 s, for a start and two activations. |
| The tests of cold files, store convergence, score counts and Kafka offsets, `rekeying_counts_each_event_once`, `rolling_upgrade_keeps_updates` | Stricter | They have more cases or assertions. One node of `convergence.rs` keeps the old formats. |
| Six edited mutations, and all other changed tests | As strict | They follow renamed code. |

## Changes since `6c130f90`

The verdicts are model-labelled, and come from reading the changes up to `59c6bb1f`. The repaired scripts ran once. Nobody independent has checked the repairs.

| Test | Verdict | Reason |
|---|---|---|
| `abandoned_group_exhausts_memory` | Weaker; repaired | A backlog on disk can no longer fill the memory, so the old setup is impossible. But no test dropped a group at the limit, and the control had 40 batches instead of 80. A set now fills the memory for a second check, and 80 batches follow the drop. The bytes that a drop frees are not measured. |
| The simulator's possible seal after a retirement | Weaker, justified; partly covered | A retirement now seals a rule's source. The operator excuses that seal after any outcome, also if pending events forbid it. Two new checks of `retired_source_drops_undecided_results` require such a source to stay open. |
| `mixed_finishers_leave_command_order` | Replaced, because it demanded more than G4 | The replicas' counters reveal a library's retry. Such a request must have the right winners, in any order, and one of two further ones must have no retry and the exact order. RESP and HTTP get no exemption. It held with three replicas paused for 2.4 s during each library's request, and failed with reordered commands. A relay could name the retried keys, but the Python library bypasses it with shards. |
| The tests that damage parity too, and `cold_data.rs` with 40 KiB | As strict | They reach the same path. `parity.rs` covers smaller damage, and the bytes of the parity that `cold_files.rs` skips. |
| `MemoryFileSystem` | As strict | A write clears an unreadable sector, as on a disk. It does so before the sync, and no test has a sector that stays unreadable after its repair. |
| `refuses_growth_at_memory_limit_and_keeps_serving`, `overloaded_import_row_discards_event`, `remote_status_hides_full_home` | As strict for the documented reserve | Each still gets its refusal. The last keeps its step at 103%, and refuses rounds at 112%. The first also waits until the store is below its limit, since the reserve would accept its last round anyway. |
| `pinned_seeds.txt` | As strict | Only the paged cold file and the datagram feedback changed, which no release has. |
| The checker's end of a rule's source | Stricter | The drop of another feed no longer excuses a derived seal. Its other exemptions apply only to `rank_at_most`, which has its own checks. |
| `test_season.py` | As strict | It checks every rank and score, and their order. The order of equal scores is documented as arbitrary. |
| `score_counts.rs` | As strict | The bound on chunks became the same bound in bytes, and it has two more corruptions. |
| `expected_failures.txt` | As strict for old scripts | Both additions are new scripts, and known issues. |
| `mutations.toml`, `grid.rs`, the tests of datagrams and of replays, the models `repetitions` and `batch_sections` | As strict or stricter | They only gained cases, or follow new signatures. One test of decimal digits moved unchanged. |

### Repairs of three of those tests

Another tester (a model) made these, and the verdicts are model-labelled.

| Test | What it accepted | Now |
|---|---|---|
| `mixed_finishers_leave_command_order` | Any order in a request that a library had retried, for whatever reason | The exemption also needs evidence of a pause: a closed stream, or a request of 1.5 s. The exempt finishers must keep the positions of their request. A pause of 0.45 s at one origin suffices for a retry that changes the ranks, so a bound on the time alone failed three runs of three with injected pauses. |
| The simulator's seal after a retirement | A seal after every retirement of a rule's source | No seal if the request was never sent, or if one event was pending at its replica from the request to the reply. Without the product's check of the consumers' events, 2 of 42 schedules fail. Without that of the rule's own, none of 206 did, so only `retired_source_drops_undecided_results` covers it. |
| `streams_are_replaced_within_10_s_after_a_split` | Its seed no longer reached the bug. | The seed was traced on release 0.5.0, and [the cause is fixed](bugs/slow_repairs_in_schedules.md#idle-snapshots-blocked-the-scans-of-later-deltas). `idle_snapshots_delay_no_later_state_delta` replaces it, and fails without the fix. |

### Repairs of the tests of the memory limit

A third tester (a model) made these, and the verdicts are model-labelled. Each new case held in at least eight runs.

| Test | What it accepted | Now |
|---|---|---|
| `abandoned_group_exhausts_memory` | A drop that frees nothing, since a backlog moves to disk anyway | Far below the limit, only the drop can free 100,000 rounds. None may be cold before it, and all must be afterwards, with under half of the memory. It fell from 18 MB to 0.4 MB. |
| `pending_events_at_memory_limit_drain` | `fd9cf991` made the refusal optional, so a run could miss the drain at the limit: weaker. `7825b324` bounds the memory of such a run, which is right but forces no refusal. | A second cluster cannot create cold files. It must refuse results, drain with nothing on disk, and accept results once it can evict. |
| `urgent_keyspace_that_has_not_filled_the_memory_gets_a_bounded_reserve` | Up to 123%, because one allocation of a table was 12.5% of its limit | The limit is 32 MiB instead of 8, and the bound is 115% again. It keeps the later check of each accepted win. It moved to `memory_reserve.rs`. |
| `ranked_keys_spare_other_keyspaces` | It demanded that a ranked statistic makes the replica refuse results. | That is now a fault. A sealable ranked keyspace causes the refusal instead, under a limit of 32 MiB. Nobody else has reviewed this. |

## Changes after `7825b324`

A tester (a model) that wrote none of these changes compared them by reading, and the verdicts are model-labelled. The files that are not listed only gained tests, or follow new signatures.

| Test | Verdict | Reason |
|---|---|---|
| `ranked_keys_spare_other_keyspaces` | As strict, with one expectation reversed | A ranked statistic must no longer refuse a result, as the manual says. Every other assertion remains, behind a sealable keyspace. Neither form checks the percentages. It held in nine runs on busy cores. |
| The checker's hidden race winners | Less strict, because the old check was wrong | A finisher counts as a possible winner only if it may precede a group without backfill, and no other group must deliver it. With `first` such keys, the checker requires no event of that race. No test covered the second condition, so `counts_no_finisher_among_the_winners_that_another_group_must_receive` now does. |
| `rolling_upgrade_keeps_answers` | As strict | The setup waits until each replica reaches the home region, in a keyspace of its own. That precedes the load, and no assertion or exemption changed. |
| `target_is_protected_until_its_rules_finish_and_again_after_a_rerun` | **Weaker, and repaired** | It lost two refused moves when rules became movable. Both destinations are still invalid, so the assertions are back. |
| `source_of_empty_replica_exceeds_cgroup_limit` | As strict for a state delta, but **it no longer runs the default** | It disables the copy of files, and no script bounds the memory of the source of such a copy. With a threshold of 0, one run peaked at 165 of 256 MiB. It did not assert that files were copied. |
| `mixed_finishers_leave_command_order` | Stricter on the order | It no longer requires exactly 120 attempts in the last request of each interface. That checked the setup: a request with a retry and no pause must now have the exact order. |
| `streams_are_replaced_within_10_s_after_a_split` | Replaced | Its successor reproduces the cause, and has a mutation. It does not cover a split. |
| `pending_events_at_memory_limit_drain`, `abandoned_group_exhausts_memory`, `backup_chain_restores_or_names_damage` | Stricter | The old conditions and timeouts remain, and each gained a case. |
| `urgent_keyspace_that_has_not_filled_the_memory_gets_a_bounded_reserve` | Stricter | The bound on each accepted win is the same, and the reserve must end below 115% instead of at up to 123%. |
| The simulator's seal after a retirement | Stricter | It excuses a subset of the earlier attempts. The block that `list_events` lost was a duplicate. |
| The simulator's seeds with a chain of backups | As strict | Their range had other schedules before, but no test or mutation pinned one of them. `check_backup_chain` skips a backup that fails, and its test requires that some comparison ran. |
| `backup_chains.rs`, the mutation `unclamped_standings`, the corruption test of `score_index.rs` | As strict | The code moved or was renamed, with the same bounds and edits. |
| `congestion.rs` | As strict | The simulated sender now uses the product's pacer. No bound changed. |
| `expected_failures.txt`, `tests/faults/run` | Stricter, and as strict | Two more scripts must hold. The runner only repeats the output of a failure. |

## The model of stored appeal windows

Stored marks made `deadlines/own_clock_is_wrong` and `peer_clock_is_wrong` exceed 30 GB without finishing, so the marks had never been checked. Those two scenarios have their earlier 181,634 states again.
Two new ones check marks with two clocks and one mark in each process, in 1.4 million states each. A mark with a third clock is not checked. Nobody has reviewed this change independently.
