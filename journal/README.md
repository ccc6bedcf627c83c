# Journal

A file in this directory records one design decision: the problem, each option with its numbers, and the wrong guesses. A file in
`bugs/` records one bug, and most have the name of the [fault script](../tests/faults/README.md) that shows it. Older entries use some
[earlier terms](structure.md#terms). The assignment to mechanisms below is model-labelled.

## Commit, broadcast and failures

- [Admitting a stream without closing one](admission.md)
- [Broadcast shape, ticks and the number of packets](broadcast.md)
- [Bugs in the replication protocol, and what found them](bugs.md)
- [Closed streams and removed members](closed-streams.md)
- [Costs that grew with a region](large-regions.md)
- [large_region_collapses_without_cpu](bugs/large_region_collapses_without_cpu.md)
- [Datagrams with parity between regions](datagram-transport.md)
- [Dialing](dialing.md)
- [Few origins](few-origins.md)
- [Narrow and cut links](narrow-links.md)
- [Statistics get no streams of their own](separate-streams-decision.md)
- [Bytes and packets within a region](bytes-within-a-region.md)
- [Rotating connections only under BBR](connection-rotation.md)
- [Frames that skip their tick](early-frames.md)
- [Outputs before the bulk joins](early-outputs.md)
- [A lagging link closes no local stream](remote-lag.md)
- [Number blocks](number-blocks.md)
- [Forwarders without CPU, and their substitutes](even-forwarding.md)
- [Replacing an origin that stalls](stalling-origins.md)
- [Waiting for the remote log](remote-log-waits.md)
- [An old copy of `peer_logs`](outdated-peer-logs.md)
- [A crate for the safety rules, and its model check](safety-core.md)
- [Slow is failed](slow-is-failed.md)
- [Recognizing a token that implies a lost update](stale-streams.md)
- [A failed voter loses ties](tie-loser.md)
- [When a log may be truncated](truncation.md)
- [Two hubs](two-hubs.md)
- [Urgent sections first](urgent-first.md)
- [The stages of validation](validation-stages.md)
- [One table for waiting updates](update-waits.md)

<details><summary>Bugs</summary>

- [audit_waits_for_unasked_members](bugs/audit_waits_for_unasked_members.md)
- [ballot_backoff_delays_seals](bugs/ballot_backoff_delays_seals.md)
- [bench_counts_late_results_as_refused](bugs/bench_counts_late_results_as_refused.md)
- [broken_link_refuses_sealable_updates](bugs/broken_link_refuses_sealable_updates.md)
- [busy_engine_resets_peer_connections](bugs/busy_engine_resets_peer_connections.md)
- [cluster_proxy_delivers_for_dead_senders](bugs/cluster_proxy_delivers_for_dead_senders.md)
- [first_voter_crash_with_group_down_fills_log](bugs/first_voter_crash_with_group_down_fills_log.md)
- [former_contact_stays_unreachable](bugs/former_contact_stays_unreachable.md)
- [group_restart_with_group_down_fills_log](bugs/group_restart_with_group_down_fills_log.md)
- [group_restart_with_group_down_refuses_fills](bugs/group_restart_with_group_down_refuses_fills.md)
- [home_updates_refused_during_region_cut](bugs/home_updates_refused_during_region_cut.md)
- [late_update_at_learner_fails_other_keys](bugs/late_update_at_learner_fails_other_keys.md)
- [late_update_refuses_other_keys](bugs/late_update_refuses_other_keys.md)
- [learner_reports_lag_for_undefined_trigger](bugs/learner_reports_lag_for_undefined_trigger.md)
- [log_line_follows_exit_error](bugs/log_line_follows_exit_error.md)
- [narrow_link_refuses_only_statistics](bugs/narrow_link_refuses_only_statistics.md)
- [outdated_probe_reply_blocks_restart](bugs/outdated_probe_reply_blocks_restart.md)
- [overdue_update_fails_in_healthy_keyspace](bugs/overdue_update_fails_in_healthy_keyspace.md)
- [region_restart_in_cut_refuses_rounds](bugs/region_restart_in_cut_refuses_rounds.md)
- [remote_status_hides_home_without_mirror](bugs/remote_status_hides_home_without_mirror.md)
- [remote_status_hides_unadmitted_home](bugs/remote_status_hides_unadmitted_home.md)
- [repeated_graceful_restart_refuses_fills](bugs/repeated_graceful_restart_refuses_fills.md)
- [repeated_group_restart_refuses_fills](bugs/repeated_group_restart_refuses_fills.md)
- [replica_stays_in_catch_up](bugs/replica_stays_in_catch_up.md)
- [restart_drops_early_batches](bugs/restart_drops_early_batches.md)
- [restart_just_after_peer_stop_refuses_fills](bugs/restart_just_after_peer_stop_refuses_fills.md)
- [restart_raises_false_single_copy](bugs/restart_raises_false_single_copy.md)
- [restart_with_group_down_in_region_cut_fills_log](bugs/restart_with_group_down_in_region_cut_fills_log.md)
- [restart_with_replica_down_fills_log](bugs/restart_with_replica_down_fills_log.md)
- [restarted_replica_keeps_log](bugs/restarted_replica_keeps_log.md)
- [rotation_after_silent_failure_refuses_fills](bugs/rotation_after_silent_failure_refuses_fills.md)
- [sealing_keyspace_accepts_no_replay](bugs/sealing_keyspace_accepts_no_replay.md)
- [slow_region_restart](bugs/slow_region_restart.md)
- [slow_syncs_leave_retry_unknown](bugs/slow_syncs_leave_retry_unknown.md)
- [stalled_peer_connection_is_kept](bugs/stalled_peer_connection_is_kept.md)
- [status_hides_refused_finishers](bugs/status_hides_refused_finishers.md)
- [unknown_stream_in_reply_panics](bugs/unknown_stream_in_reply_panics.md)

</details>

## Disks and files

- [The identity of files](file-identity.md)
- [Log format and disk pacing](log-format.md)
- [Restoring the second copy](two-copies.md)

<details><summary>Bugs</summary>

- [barrier_waits_for_stream_of_lost_disk](bugs/barrier_waits_for_stream_of_lost_disk.md)
- [corrupt_copy_outvotes_last_correct_copy](bugs/corrupt_copy_outvotes_last_correct_copy.md)
- [corrupt_memory_answers_under_load](bugs/corrupt_memory_answers_under_load.md)
- [corrupt_small_file_raises_no_alarm](bugs/corrupt_small_file_raises_no_alarm.md)
- [corrupt_state_answers_under_load](bugs/corrupt_state_answers_under_load.md)
- [corruption_of_close_or_catalog](bugs/corruption_of_close_or_catalog.md)
- [corruption_of_large_or_open_value](bugs/corruption_of_large_or_open_value.md)
- [damaged_peer_ends_digest_dispute](bugs/damaged_peer_ends_digest_dispute.md)
- [deleted_stray_copy_stops_seals](bugs/deleted_stray_copy_stops_seals.md)
- [divergent_replica_keeps_answering](bugs/divergent_replica_keeps_answering.md)
- [failed_discard_leaves_replica_damaged](bugs/failed_discard_leaves_replica_damaged.md)
- [failed_start_hides_damage](bugs/failed_start_hides_damage.md)
- [failed_sync_ends_start](bugs/failed_sync_ends_start.md)
- [first_audit_raises_false_single_copy](bugs/first_audit_raises_false_single_copy.md)
- [flipped_bit_changes_final_value](bugs/flipped_bit_changes_final_value.md)
- [heartbeats_prevent_digest_comparison](bugs/heartbeats_prevent_digest_comparison.md)
- [initial_catalog_keeps_first_segment](bugs/initial_catalog_keeps_first_segment.md)
- [read_error_discards_all_copies](bugs/read_error_discards_all_copies.md)
- [repetition_acknowledged_on_no_disk](bugs/repetition_acknowledged_on_no_disk.md)
- [second_close_after_three_disk_losses](bugs/second_close_after_three_disk_losses.md)
- [segment_replaced_by_older_copy](bugs/segment_replaced_by_older_copy.md)
- [slow_disk_close_livelock](bugs/slow_disk_close_livelock.md)
- [slow_syncs_starve_audits](bugs/slow_syncs_starve_audits.md)
- [start_read_error_deletes_checkpoints](bugs/start_read_error_deletes_checkpoints.md)
- [unreadable_sector_prevents_start](bugs/unreadable_sector_prevents_start.md)

</details>

## Rollbacks and losses

- [Concurrent checkpoints of a destroyed region](concurrent-checkpoints.md)
- [Two lost logs](lost-logs.md)
- [Witnesses of a rollback](rollback-witnesses.md)

<details><summary>Bugs</summary>

- [accept_loss_after_rollback_covers_later_loss](bugs/accept_loss_after_rollback_covers_later_loss.md)
- [accept_loss_covers_later_loss](bugs/accept_loss_covers_later_loss.md)
- [accept_loss_leaves_alarm](bugs/accept_loss_leaves_alarm.md)
- [accept_loss_precedes_missing_member](bugs/accept_loss_precedes_missing_member.md)
- [accepted_close_omits_surviving_streams](bugs/accepted_close_omits_surviving_streams.md)
- [accepted_late_updates_raise_alarm_again](bugs/accepted_late_updates_raise_alarm_again.md)
- [added_members_stop_remote_log](bugs/added_members_stop_remote_log.md)
- [added_replica_pays_disputed_round](bugs/added_replica_pays_disputed_round.md)
- [audit_without_majority](bugs/audit_without_majority.md)
- [batch_after_forced_promise](bugs/batch_after_forced_promise.md)
- [briefly_seen_process_hides_rollback](bugs/briefly_seen_process_hides_rollback.md)
- [checkpoint_from_quarantine_stalls_seals](bugs/checkpoint_from_quarantine_stalls_seals.md)
- [closed_key_refuses_replay](bugs/closed_key_refuses_replay.md)
- [concurrent_states_never_converge](bugs/concurrent_states_never_converge.md)
- [copy_omits_acknowledged_batch](bugs/copy_omits_acknowledged_batch.md)
- [corrupt_checkpoints_raise_no_loss_alarm](bugs/corrupt_checkpoints_raise_no_loss_alarm.md)
- [crash_after_outage_hides_rollback](bugs/crash_after_outage_hides_rollback.md)
- [crash_loses_merge_pin](bugs/crash_loses_merge_pin.md)
- [crashed_survivors_forget_lost_region](bugs/crashed_survivors_forget_lost_region.md)
- [declaration_hangs_without_initial_members](bugs/declaration_hangs_without_initial_members.md)
- [declaration_omits_second_check](bugs/declaration_omits_second_check.md)
- [declaration_stays_in_other_region](bugs/declaration_stays_in_other_region.md)
- [destroyed_pair_raises_no_alarm](bugs/destroyed_pair_raises_no_alarm.md)
- [destroyed_replicas_keep_running](bugs/destroyed_replicas_keep_running.md)
- [disk_loss_during_removal_raises_logs_lost](bugs/disk_loss_during_removal_raises_logs_lost.md)
- [failed_sync_hides_rollback](bugs/failed_sync_hides_rollback.md)
- [final_value_changes_after_repetition](bugs/final_value_changes_after_repetition.md)
- [finished_seal_accepts_no_replay](bugs/finished_seal_accepts_no_replay.md)
- [full_disk_at_first_start_raises_logs_lost](bugs/full_disk_at_first_start_raises_logs_lost.md)
- [interrupted_removal_raises_logs_lost](bugs/interrupted_removal_raises_logs_lost.md)
- [isolated_new_region_is_lost_without_alarm](bugs/isolated_new_region_is_lost_without_alarm.md)
- [late_process_names_repaired_rollback](bugs/late_process_names_repaired_rollback.md)
- [log_scan_drops_saved_state_delta](bugs/log_scan_drops_saved_state_delta.md)
- [logs_lost_is_not_raised_in_other_regions](bugs/logs_lost_is_not_raised_in_other_regions.md)
- [loss_recovery_names_no_unreachable_member](bugs/loss_recovery_names_no_unreachable_member.md)
- [lost_disks_accept_no_replay_with_member_down](bugs/lost_disks_accept_no_replay_with_member_down.md)
- [lost_forward_is_acknowledged](bugs/lost_forward_is_acknowledged.md)
- [lost_genesis_close_stops_region](bugs/lost_genesis_close_stops_region.md)
- [lost_increments_cannot_be_replayed](bugs/lost_increments_cannot_be_replayed.md)
- [lost_learners_raise_no_alarm](bugs/lost_learners_raise_no_alarm.md)
- [lost_logs_stall_is_unexplained](bugs/lost_logs_stall_is_unexplained.md)
- [lost_region_accepts_no_replay_with_member_down](bugs/lost_region_accepts_no_replay_with_member_down.md)
- [lost_region_undoes_accept_loss](bugs/lost_region_undoes_accept_loss.md)
- [lost_stream_blocks_survivors](bugs/lost_stream_blocks_survivors.md)
- [merge_drops_increments_of_state_deltas](bugs/merge_drops_increments_of_state_deltas.md)
- [merge_drops_logged_increments](bugs/merge_drops_logged_increments.md)
- [merge_drops_unlogged_increments](bugs/merge_drops_unlogged_increments.md)
- [merge_never_starts_after_addition](bugs/merge_never_starts_after_addition.md)
- [merge_surveys_nonexistent_region](bugs/merge_surveys_nonexistent_region.md)
- [merge_waits_for_unpaused_members](bugs/merge_waits_for_unpaused_members.md)
- [merged_state_misses_greater_column](bugs/merged_state_misses_greater_column.md)
- [missed_removal_raises_logs_lost](bugs/missed_removal_raises_logs_lost.md)
- [moved_writer_of_lost_region_gets_no_verdict](bugs/moved_writer_of_lost_region_gets_no_verdict.md)
- [moving_keyspace_accepts_no_replay](bugs/moving_keyspace_accepts_no_replay.md)
- [old_disk_raises_logs_lost_for_repaired_disks](bugs/old_disk_raises_logs_lost_for_repaired_disks.md)
- [old_event_after_double_loss](bugs/old_event_after_double_loss.md)
- [partial_delta_outlives_loss](bugs/partial_delta_outlives_loss.md)
- [race_positions_differ_between_replicas](bugs/race_positions_differ_between_replicas.md)
- [refused_ruling_wins_after_loss](bugs/refused_ruling_wins_after_loss.md)
- [region_removal_accepts_loss](bugs/region_removal_accepts_loss.md)
- [removal_raises_false_loss_alarm](bugs/removal_raises_false_loss_alarm.md)
- [remove_after_declaration_hides_lost_pair](bugs/remove_after_declaration_hides_lost_pair.md)
- [remove_hides_rolled_back_pair](bugs/remove_hides_rolled_back_pair.md)
- [repaired_rollback_raises_logs_lost](bugs/repaired_rollback_raises_logs_lost.md)
- [replacement_waits_for_lost_voters](bugs/replacement_waits_for_lost_voters.md)
- [replay_counts_forgotten_increments_twice](bugs/replay_counts_forgotten_increments_twice.md)
- [restarted_destroyed_region_raises_no_alarm](bugs/restarted_destroyed_region_raises_no_alarm.md)
- [restarted_learner_hides_rollback](bugs/restarted_learner_hides_rollback.md)
- [restored_acceptance_hides_late_updates](bugs/restored_acceptance_hides_late_updates.md)
- [restored_acceptance_hides_new_loss](bugs/restored_acceptance_hides_new_loss.md)
- [restored_cluster_omits_lost_writer_from_replay](bugs/restored_cluster_omits_lost_writer_from_replay.md)
- [resumed_removed_replica_raises_logs_lost](bugs/resumed_removed_replica_raises_logs_lost.md)
- [retired_stream_hides_session_loss](bugs/retired_stream_hides_session_loss.md)
- [retirement_precedes_lossy_close](bugs/retirement_precedes_lossy_close.md)
- [retiring_keyspace_accepts_no_replay](bugs/retiring_keyspace_accepts_no_replay.md)
- [rollback_after_shutdown_record_seals_round_again](bugs/rollback_after_shutdown_record_seals_round_again.md)
- [rollback_repeats_accepted_loss_alarm](bugs/rollback_repeats_accepted_loss_alarm.md)
- [rolled_back_pair_raises_no_alarm](bugs/rolled_back_pair_raises_no_alarm.md)
- [rolling_restart_hides_rolled_back_pair](bugs/rolling_restart_hides_rolled_back_pair.md)
- [second_disk_lost_before_copy](bugs/second_disk_lost_before_copy.md)
- [second_late_updates_raise_no_alarm](bugs/second_late_updates_raise_no_alarm.md)
- [second_loss_hides_behind_retirement](bugs/second_loss_hides_behind_retirement.md)
- [session_reads_past_rolled_back_update](bugs/session_reads_past_rolled_back_update.md)
- [single_region_accepts_no_replay](bugs/single_region_accepts_no_replay.md)
- [stop_before_rotation_hides_rollback](bugs/stop_before_rotation_hides_rollback.md)
- [substitute_gets_two_closes](bugs/substitute_gets_two_closes.md)
- [successive_disk_losses_raise_logs_lost](bugs/successive_disk_losses_raise_logs_lost.md)
- [survivor_forgets_yes_of_lost_region](bugs/survivor_forgets_yes_of_lost_region.md)
- [survivors_with_slow_disks_forget_lost_region](bugs/survivors_with_slow_disks_forget_lost_region.md)
- [third_disk_fault_raises_logs_lost](bugs/third_disk_fault_raises_logs_lost.md)
- [truncation_waits_for_lost_position](bugs/truncation_waits_for_lost_position.md)
- [two_lost_disks_raise_no_alarm](bugs/two_lost_disks_raise_no_alarm.md)
- [two_old_disks_seal_round_again](bugs/two_old_disks_seal_round_again.md)
- [unknown_holder_hides_lost_close](bugs/unknown_holder_hides_lost_close.md)
- [unmirrored_close_outlives_its_batches](bugs/unmirrored_close_outlives_its_batches.md)
- [unnamed_stream_blocks_barriers](bugs/unnamed_stream_blocks_barriers.md)
- [witnessed_snapshots_seal_round_again](bugs/witnessed_snapshots_seal_round_again.md)

</details>

## Repair

- [The encoding of deltas and snapshots](delta-encoding.md)
- [Replaying short cuts](replay.md)
- [State deltas](state-deltas.md)
- [State deltas on two cores](parallel-repair.md)
- [Heals of an aged store](aged-heals.md)
- [Repairing one block](block-repair.md)
- [Copying files to an empty replica](file-copy.md)
- [Restarts and digests](restarts-and-digests.md)
- [Day 90 of a season](day-90.md)
- [Heals under CUBIC](heals-under-cubic.md)
- [What delayed a heal on busy machines](heal-queues.md)

<details><summary>Bugs</summary>

- [damaged_source_delays_repair](bugs/damaged_source_delays_repair.md)
- [dead_secondary_source_restarts_delta](bugs/dead_secondary_source_restarts_delta.md)
- [evicted_key_is_shipped_whole](bugs/evicted_key_is_shipped_whole.md)
- [forgotten_streams_ship_full_state](bugs/forgotten_streams_ship_full_state.md)
- [heal_exceeds_link_bandwidth](bugs/heal_exceeds_link_bandwidth.md)
- [install_gate_waits_for_unrequested_entries](bugs/install_gate_waits_for_unrequested_entries.md)
- [large_minority_exceeds_limit_after_restart](bugs/large_minority_exceeds_limit_after_restart.md)
- [minority_counts_writes_before_cut](bugs/minority_counts_writes_before_cut.md)
- [minority_counts_writes_of_majority](bugs/minority_counts_writes_of_majority.md)
- [minority_limit_resets_on_restart](bugs/minority_limit_resets_on_restart.md)
- [minority_uses_baseline_of_earlier_cut](bugs/minority_uses_baseline_of_earlier_cut.md)
- [one_member_ships_whole_key](bugs/one_member_ships_whole_key.md)
- [overload_backlog](bugs/overload_backlog.md)
- [paced_delta_is_released_by_source](bugs/paced_delta_is_released_by_source.md)
- [partial_cut_keeps_baseline_of_earlier_cut](bugs/partial_cut_keeps_baseline_of_earlier_cut.md)
- [pause_lengthens_delta_timeout](bugs/pause_lengthens_delta_timeout.md)
- [paused_owner_restarts_delta](bugs/paused_owner_restarts_delta.md)
- [polling_minority_counts_writes_of_majority](bugs/polling_minority_counts_writes_of_majority.md)
- [rebuilt_source_ships_full_state](bugs/rebuilt_source_ships_full_state.md)
- [repair_keeps_race_losers_in_memory](bugs/repair_keeps_race_losers_in_memory.md)
- [repair_queues_all_counter_chunks](bugs/repair_queues_all_counter_chunks.md)
- [replay_is_slower_than_delta](bugs/replay_is_slower_than_delta.md)
- [replayed_delta_blocks_sessions](bugs/replayed_delta_blocks_sessions.md)
- [restarted_minority_counts_writes_before_cut](bugs/restarted_minority_counts_writes_before_cut.md)
- [restarted_source_ships_whole_key](bugs/restarted_source_ships_whole_key.md)
- [restarted_source_ships_whole_nested_value](bugs/restarted_source_ships_whole_nested_value.md)
- [second_cut_blocks_all_sessions](bugs/second_cut_blocks_all_sessions.md)
- [second_cut_during_large_delta_blocks_sessions](bugs/second_cut_during_large_delta_blocks_sessions.md)
- [second_cut_with_full_disk_blocks_sessions](bugs/second_cut_with_full_disk_blocks_sessions.md)
- [second_scan_stalls_state_delta](bugs/second_scan_stalls_state_delta.md)
- [slow_link_repeats_fetches](bugs/slow_link_repeats_fetches.md)
- [slow_link_stalls_state_delta](bugs/slow_link_stalls_state_delta.md)
- [slow_syncs_stall_spooled_delta](bugs/slow_syncs_stall_spooled_delta.md)
- [slowest_replica_backlog_grows](bugs/slowest_replica_backlog_grows.md)
- [slowest_replica_urgent_backlog_grows](bugs/slowest_replica_urgent_backlog_grows.md)
- [source_of_empty_replica_exceeds_cgroup_limit](bugs/source_of_empty_replica_exceeds_cgroup_limit.md)
- [start_drops_delta_at_memory_limit](bugs/start_drops_delta_at_memory_limit.md)
- [state_delta_livelock](bugs/state_delta_livelock.md)
- [survivors_keep_different_parts_of_dark_region](bugs/survivors_keep_different_parts_of_dark_region.md)
- [survivors_lack_different_streams_of_dark_region](bugs/survivors_lack_different_streams_of_dark_region.md)
- [two_way_heal_restarts_delta](bugs/two_way_heal_restarts_delta.md)

</details>

## Membership

- [Removing a running region](region-removal.md)
- [Removing replicas](removal.md)

<details><summary>Bugs</summary>

- [add_in_partition_makes_two_majorities](bugs/add_in_partition_makes_two_majorities.md)
- [add_is_not_repeatable](bugs/add_is_not_repeatable.md)
- [add_makes_running_members_a_minority](bugs/add_makes_running_members_a_minority.md)
- [added_replica_returns_tie_breaker_to_failed_group](bugs/added_replica_returns_tie_breaker_to_failed_group.md)
- [check_restart_ignores_dead_disk_in_own_group](bugs/check_restart_ignores_dead_disk_in_own_group.md)
- [check_restart_ignores_full_peer_log](bugs/check_restart_ignores_full_peer_log.md)
- [check_restart_ignores_idle_failed_disk](bugs/check_restart_ignores_idle_failed_disk.md)
- [check_restart_ignores_peer_link](bugs/check_restart_ignores_peer_link.md)
- [check_restart_misses_unclosed_stream](bugs/check_restart_misses_unclosed_stream.md)
- [check_restart_uses_stale_status](bugs/check_restart_uses_stale_status.md)
- [crash_forgets_new_address](bugs/crash_forgets_new_address.md)
- [dead_member_is_unremovable_after_addition](bugs/dead_member_is_unremovable_after_addition.md)
- [destroyed_region_is_accepted_as_home](bugs/destroyed_region_is_accepted_as_home.md)
- [destroyed_replica_flips_majority](bugs/destroyed_replica_flips_majority.md)
- [destroyed_replica_moves_majority](bugs/destroyed_replica_moves_majority.md)
- [early_crash_merges_two_histories](bugs/early_crash_merges_two_histories.md)
- [empty_replica_knows_no_current_address](bugs/empty_replica_knows_no_current_address.md)
- [empty_replica_knows_no_living_peer](bugs/empty_replica_knows_no_living_peer.md)
- [empty_replica_merges_two_histories](bugs/empty_replica_merges_two_histories.md)
- [failed_bootstrap_accepts_updates](bugs/failed_bootstrap_accepts_updates.md)
- [forced_ballot_waits_for_removed_voter](bugs/forced_ballot_waits_for_removed_voter.md)
- [group_loss_after_replacement_stops_feeds](bugs/group_loss_after_replacement_stops_feeds.md)
- [lost_coordinator_leaves_silent_fence](bugs/lost_coordinator_leaves_silent_fence.md)
- [old_disk_knows_no_living_peer](bugs/old_disk_knows_no_living_peer.md)
- [partial_cut_destroys_running_replica](bugs/partial_cut_destroys_running_replica.md)
- [readded_region_admits_no_stream](bugs/readded_region_admits_no_stream.md)
- [readded_region_data_is_not_audited](bugs/readded_region_data_is_not_audited.md)
- [readded_region_hides_refusing_keyspace](bugs/readded_region_hides_refusing_keyspace.md)
- [region_without_initial_members_cannot_bootstrap](bugs/region_without_initial_members_cannot_bootstrap.md)
- [removal_after_addition_is_refused](bugs/removal_after_addition_is_refused.md)
- [removal_leaves_join_catalog_outdated](bugs/removal_leaves_join_catalog_outdated.md)
- [removal_misses_loss_of_all_witnesses](bugs/removal_misses_loss_of_all_witnesses.md)
- [remove_accepts_running_learner](bugs/remove_accepts_running_learner.md)
- [remove_discards_last_copy](bugs/remove_discards_last_copy.md)
- [remove_discards_last_copy_of_unseen_member](bugs/remove_discards_last_copy_of_unseen_member.md)
- [remove_region_returns_before_streams_close](bugs/remove_region_returns_before_streams_close.md)
- [remove_region_strands_session](bugs/remove_region_strands_session.md)
- [remove_replies_unknown](bugs/remove_replies_unknown.md)
- [remove_returns_before_voter_change](bugs/remove_returns_before_voter_change.md)
- [removed_initial_member_restarts_region](bugs/removed_initial_member_restarts_region.md)
- [removed_initial_members_block_other_region](bugs/removed_initial_members_block_other_region.md)
- [removed_region_leaves_unknown_stream](bugs/removed_region_leaves_unknown_stream.md)
- [repeated_add_regresses_join_catalog](bugs/repeated_add_regresses_join_catalog.md)
- [replace_is_not_repeatable](bugs/replace_is_not_repeatable.md)
- [sealed_keyspace_blocks_region_removal](bugs/sealed_keyspace_blocks_region_removal.md)
- [sealed_keyspace_without_home_rejects_retries](bugs/sealed_keyspace_without_home_rejects_retries.md)
- [spare_directories_start_second_history](bugs/spare_directories_start_second_history.md)
- [tie_breaker_alternates_in_partial_cut](bugs/tie_breaker_alternates_in_partial_cut.md)
- [uncommitted_stream_blocks_removal](bugs/uncommitted_stream_blocks_removal.md)
- [uncopied_join_catalog_trusts_destroyed_pair](bugs/uncopied_join_catalog_trusts_destroyed_pair.md)
- [unstarted_region_blocks_voter_change](bugs/unstarted_region_blocks_voter_change.md)
- [unstarted_replicas_hide_running_region](bugs/unstarted_replicas_hide_running_region.md)

</details>

## Schema changes

- [Moving keys to another keyspace](keyspace-move.md)
- [Sealing a keyspace](keyspace-seal.md)
- [Deadlines](deadlines.md)
- [Rules and derived keyspaces](rules.md)
- [Ranked keyspaces](ranked-keyspaces.md)
- [Score indexes on another thread](deferred-indexes.md)
- [An independent check of rules, deadlines, drops, ranks and connectors](independent-check-rules.md)
- [An independent check of the network and the storage](independent-check-network-and-storage.md)
- [An independent check of redeliveries, replaced backlogs and immediate answers](independent-check-redeliveries.md)
- [An independent check of replication, with lower thresholds](independent-check-replication.md)
- [An independent check of the storage and of ranks](independent-check-storage-and-ranks.md)
- [The catalog's home](catalog-home.md)

<details><summary>Bugs</summary>

- [allof_outwaits_move_of_met_operand](bugs/allof_outwaits_move_of_met_operand.md)
- [cancel_move_is_ignored](bugs/cancel_move_is_ignored.md)
- [cut_off_replica_shows_outdated_schema](bugs/cut_off_replica_shows_outdated_schema.md)
- [drained_region_stalls_keyspace_seal](bugs/drained_region_stalls_keyspace_seal.md)
- [keyspace_seal_stalls_behind_other_region](bugs/keyspace_seal_stalls_behind_other_region.md)
- [keyspace_seal_waits_for_unrelated_consumer](bugs/keyspace_seal_waits_for_unrelated_consumer.md)
- [large_schema_stops_connectors_and_imports](bugs/large_schema_stops_connectors_and_imports.md)
- [long_type_stops_schema_readers](bugs/long_type_stops_schema_readers.md)
- [move_across_cut_is_rejected_but_happens](bugs/move_across_cut_is_rejected_but_happens.md)
- [move_checks_cold_tallies_one_by_one](bugs/move_checks_cold_tallies_one_by_one.md)
- [move_is_rejected_at_other_replica](bugs/move_is_rejected_at_other_replica.md)
- [move_is_rejected_but_happens](bugs/move_is_rejected_but_happens.md)
- [move_keeps_counters_in_memory](bugs/move_keeps_counters_in_memory.md)
- [move_leaves_copy_in_one_region](bugs/move_leaves_copy_in_one_region.md)
- [move_loads_abandoned_rounds](bugs/move_loads_abandoned_rounds.md)
- [move_loads_sealed_race_losers](bugs/move_loads_sealed_race_losers.md)
- [move_loads_unswept_events](bugs/move_loads_unswept_events.md)
- [move_skips_keys_after_packing_error](bugs/move_skips_keys_after_packing_error.md)
- [move_waits_for_first_member_in_minority](bugs/move_waits_for_first_member_in_minority.md)
- [move_waits_for_two_damaged_replicas](bugs/move_waits_for_two_damaged_replicas.md)
- [move_with_race_exceeds_memory_limit](bugs/move_with_race_exceeds_memory_limit.md)
- [moved_counter_retry_counts_in_backlog](bugs/moved_counter_retry_counts_in_backlog.md)
- [moved_counter_retry_gets_false_error](bugs/moved_counter_retry_gets_false_error.md)
- [moved_key_reads_as_pending](bugs/moved_key_reads_as_pending.md)
- [moved_number_reads_as_pending](bugs/moved_number_reads_as_pending.md)
- [partial_cut_delays_every_catalog_version](bugs/partial_cut_delays_every_catalog_version.md)
- [pipelined_update_denies_served_keyspace](bugs/pipelined_update_denies_served_keyspace.md)
- [pipelined_update_of_other_key_denies_keyspace](bugs/pipelined_update_of_other_key_denies_keyspace.md)
- [requested_seal_gives_wrongtype](bugs/requested_seal_gives_wrongtype.md)
- [restart_reopens_finished_move](bugs/restart_reopens_finished_move.md)
- [resumed_replica_rejects_new_keyspace](bugs/resumed_replica_rejects_new_keyspace.md)
- [retire_during_move_deletes_only_copy](bugs/retire_during_move_deletes_only_copy.md)
- [retired_keys_stay](bugs/retired_keys_stay.md)
- [retirement_waits_for_paused_sweep](bugs/retirement_waits_for_paused_sweep.md)
- [retry_after_retirement_drops_win](bugs/retry_after_retirement_drops_win.md)
- [rotation_retires_with_unreachable_replica](bugs/rotation_retires_with_unreachable_replica.md)
- [rotation_skips_missed_period](bugs/rotation_skips_missed_period.md)
- [rotation_stops_at_moved_period](bugs/rotation_stops_at_moved_period.md)
- [seal_after_move_is_rejected_elsewhere](bugs/seal_after_move_is_rejected_elsewhere.md)
- [seal_in_partition_accepts_late_wins](bugs/seal_in_partition_accepts_late_wins.md)
- [seal_rejected_after_retirement](bugs/seal_rejected_after_retirement.md)
- [seal_stalls_in_split_region](bugs/seal_stalls_in_split_region.md)
- [unfinished_move_gives_no_signal](bugs/unfinished_move_gives_no_signal.md)

</details>

## Request order
- [The owner of "updates keep their order"](update-order.md)

<details><summary>Bugs</summary>

- [A cut-off replica rejected a schema that named a new region](bugs/minority_rejects_schema_with_new_region.md)
- [cut_off_origin_rejects_new_keyspace](bugs/cut_off_origin_rejects_new_keyspace.md)
- [held_fill_passes_unknown_fill](bugs/held_fill_passes_unknown_fill.md)
- [held_updates_restart_lag_timeouts](bugs/held_updates_restart_lag_timeouts.md)
- [increment_overtakes_refused_seal](bugs/increment_overtakes_refused_seal.md)
- [large_failed_fills_let_seal_pass](bugs/large_failed_fills_let_seal_pass.md)
- [learner_timeout_disputes_closed_round](bugs/learner_timeout_disputes_closed_round.md)
- [library_seal_omits_expired_increment](bugs/library_seal_omits_expired_increment.md)
- [listed_retry_disputes_closed_round](bugs/listed_retry_disputes_closed_round.md)
- [listed_retry_passes_seal](bugs/listed_retry_passes_seal.md)
- [mixed_pipeline_timeouts_add_up](bugs/mixed_pipeline_timeouts_add_up.md)
- [move_hangs_after_flapping_site](bugs/move_hangs_after_flapping_site.md)
- [partial_cut_refuses_new_writers](bugs/partial_cut_refuses_new_writers.md)
- [peers_of_slow_replica_refuse_urgent_updates](bugs/peers_of_slow_replica_refuse_urgent_updates.md)
- [pipeline_feedack_overtakes_update](bugs/pipeline_feedack_overtakes_update.md)
- [pipeline_update_overtakes_query](bugs/pipeline_update_overtakes_query.md)
- [pipelined_fills_commit_one_by_one](bugs/pipelined_fills_commit_one_by_one.md)
- [pipelined_lag_timeouts_add_up](bugs/pipelined_lag_timeouts_add_up.md)
- [pipelined_late_update_timeouts_add_up](bugs/pipelined_late_update_timeouts_add_up.md)
- [pipelined_pages_overloaded](bugs/pipelined_pages_overloaded.md)
- [pipelined_seal_omits_expired_increment](bugs/pipelined_seal_omits_expired_increment.md)
- [pipelined_seal_omits_unknown_increment](bugs/pipelined_seal_omits_unknown_increment.md)
- [pipelined_wait_restarts](bugs/pipelined_wait_restarts.md)
- [refusal_by_barrier_blocks_no_seal](bugs/refusal_by_barrier_blocks_no_seal.md)
- [refused_duplicate_fill_lets_seal_pass](bugs/refused_duplicate_fill_lets_seal_pass.md)
- [refused_late_fill_disputes_round](bugs/refused_late_fill_disputes_round.md)
- [repeated_seals_are_forwarded_one_by_one](bugs/repeated_seals_are_forwarded_one_by_one.md)
- [repeated_seals_commit_one_by_one](bugs/repeated_seals_commit_one_by_one.md)
- [replaced_dot_blocks_seal_forever](bugs/replaced_dot_blocks_seal_forever.md)
- [retry_disputes_round_closed_by_seal](bugs/retry_disputes_round_closed_by_seal.md)
- [retry_disputes_round_that_others_began](bugs/retry_disputes_round_that_others_began.md)
- [rotation_with_fast_clock_retires_current_period](bugs/rotation_with_fast_clock_retires_current_period.md)
- [seal_guard_expires](bugs/seal_guard_expires.md)
- [seal_on_other_connection_omits_unknown_increment](bugs/seal_on_other_connection_omits_unknown_increment.md)
- [seal_overtakes_forwarded_tally](bugs/seal_overtakes_forwarded_tally.md)
- [seal_passes_unknown_update_in_sealed_keyspace](bugs/seal_passes_unknown_update_in_sealed_keyspace.md)
- [short_origin_pause_disputes_closed_round](bugs/short_origin_pause_disputes_closed_round.md)
- [spanning_member_counts_round_trips_as_saturation](bugs/spanning_member_counts_round_trips_as_saturation.md)
- [unread_update_passes_failed_seal](bugs/unread_update_passes_failed_seal.md)
- [update_behind_query_passes_failed_seal](bugs/update_behind_query_passes_failed_seal.md)

</details>

## Races

- [Which finishers of a race have an order](race-order.md)
- [The first k keys](races.md)

<details><summary>Bugs</summary>

- [blocked_race_finishers_expire](bugs/blocked_race_finishers_expire.md)
- [blocked_writer_loses_second_race](bugs/blocked_writer_loses_second_race.md)
- [clock_skew_changes_race_winner](bugs/clock_skew_changes_race_winner.md)
- [cold_finisher_is_overtaken](bugs/cold_finisher_is_overtaken.md)
- [cold_finisher_is_overtaken_in_pipeline](bugs/cold_finisher_is_overtaken_in_pipeline.md)
- [cut_during_race_addition_reorders_finishers](bugs/cut_during_race_addition_reorders_finishers.md)
- [dark_region_reorders_finishers_of_new_race](bugs/dark_region_reorders_finishers_of_new_race.md)
- [deferred_finisher_is_overtaken_in_pipeline](bugs/deferred_finisher_is_overtaken_in_pipeline.md)
- [divided_finishers_commit_one_by_one](bugs/divided_finishers_commit_one_by_one.md)
- [failed_finisher_lets_later_key_win](bugs/failed_finisher_lets_later_key_win.md)
- [failover_reorders_race_finishers](bugs/failover_reorders_race_finishers.md)
- [finisher_after_feedack_is_overtaken](bugs/finisher_after_feedack_is_overtaken.md)
- [forwarded_late_update_changes_winner](bugs/forwarded_late_update_changes_winner.md)
- [idle_group_refuses_race_finishers](bugs/idle_group_refuses_race_finishers.md)
- [lagging_origin_reorders_race_finishers](bugs/lagging_origin_reorders_race_finishers.md)
- [lagging_owner_misses_ranked_finisher](bugs/lagging_owner_misses_ranked_finisher.md)
- [large_request_reorders_race_finishers](bugs/large_request_reorders_race_finishers.md)
- [late_update_after_forwarded_seal_changes_winner](bugs/late_update_after_forwarded_seal_changes_winner.md)
- [later_finisher_with_token_ranks_first](bugs/later_finisher_with_token_ranks_first.md)
- [map_finisher_is_overtaken_in_pipeline](bugs/map_finisher_is_overtaken_in_pipeline.md)
- [max_of_later_request_overtakes_finisher](bugs/max_of_later_request_overtakes_finisher.md)
- [max_overtakes_contains_finisher](bugs/max_overtakes_contains_finisher.md)
- [max_overtakes_counter_finisher](bugs/max_overtakes_counter_finisher.md)
- [member_race_refuses_non_finishers](bugs/member_race_refuses_non_finishers.md)
- [minority_without_new_race_reorders_finishers](bugs/minority_without_new_race_reorders_finishers.md)
- [new_finisher_is_overtaken_beside_cold_keys](bugs/new_finisher_is_overtaken_beside_cold_keys.md)
- [old_writer_loses_race_in_pipeline](bugs/old_writer_loses_race_in_pipeline.md)
- [outdated_replica_reorders_pipeline_of_new_race](bugs/outdated_replica_reorders_pipeline_of_new_race.md)
- [pipeline_reorders_race_finishers](bugs/pipeline_reorders_race_finishers.md)
- [pipelined_finisher_passes_unclaimed_keys](bugs/pipelined_finisher_passes_unclaimed_keys.md)
- [race_backfill_empty_page](bugs/race_backfill_empty_page.md)
- [race_backfill_is_overtaken](bugs/race_backfill_is_overtaken.md)
- [race_feed_lags_after_restart](bugs/race_feed_lags_after_restart.md)
- [race_finishers_of_two_writers_are_refused](bugs/race_finishers_of_two_writers_are_refused.md)
- [race_group_blocks_activation_in_hold](bugs/race_group_blocks_activation_in_hold.md)
- [race_hold_changes_winner](bugs/race_hold_changes_winner.md)
- [race_increments_commit_one_by_one](bugs/race_increments_commit_one_by_one.md)
- [race_lost_after_restart_in_partition](bugs/race_lost_after_restart_in_partition.md)
- [race_lost_in_unadmitted_new_region](bugs/race_lost_in_unadmitted_new_region.md)
- [race_of_unreachable_region_changes_winner](bugs/race_of_unreachable_region_changes_winner.md)
- [race_order_lost_while_seals_wait](bugs/race_order_lost_while_seals_wait.md)
- [race_position_lost_after_acknowledgement](bugs/race_position_lost_after_acknowledgement.md)
- [race_without_group_loses_order](bugs/race_without_group_loses_order.md)
- [region_without_new_race_reorders_finishers](bugs/region_without_new_race_reorders_finishers.md)
- [restart_during_delta_reorders_finishers](bugs/restart_during_delta_reorders_finishers.md)
- [restarts_advance_race_clock](bugs/restarts_advance_race_clock.md)
- [retried_finisher_keeps_unconfirmed_rank](bugs/retried_finisher_keeps_unconfirmed_rank.md)
- [retry_with_earlier_clock_reorders_finishers](bugs/retry_with_earlier_clock_reorders_finishers.md)
- [split_regions_reorder_finishers_of_new_race](bugs/split_regions_reorder_finishers_of_new_race.md)

</details>

## Queries and rulings

- [Honest replies](honest-replies.md)
- [Live standings](live-standings.md)
- [Disputes and rulings](rulings.md)

<details><summary>Bugs</summary>

- [explain_of_unknown_keyspace_lags_forever](bugs/explain_of_unknown_keyspace_lags_forever.md)
- [final_changes_shape_at_one_page](bugs/final_changes_shape_at_one_page.md)
- [final_pages_fail_on_nested_map](bugs/final_pages_fail_on_nested_map.md)
- [isolated_replica_never_replies_lagging](bugs/isolated_replica_never_replies_lagging.md)
- [rank_orders_capped_tallies_by_name](bugs/rank_orders_capped_tallies_by_name.md)
- [saturated_tally_forgets_counted_event](bugs/saturated_tally_forgets_counted_event.md)
- [saturated_tally_rejects_absent_event](bugs/saturated_tally_rejects_absent_event.md)
- [stale_ruling_decides_other_dispute](bugs/stale_ruling_decides_other_dispute.md)
- [undecided_ruling_refuses_other_keys](bugs/undecided_ruling_refuses_other_keys.md)

</details>

## Sessions

- [Session tokens on the wire and in the client](session-tokens.md)

<details><summary>Bugs</summary>

- [crash_with_replica_down_strands_sessions](bugs/crash_with_replica_down_strands_sessions.md)
- [duplicate_reply_token_is_undocumented](bugs/duplicate_reply_token_is_undocumented.md)
- [future_catalog_token_delays_other_sessions](bugs/future_catalog_token_delays_other_sessions.md)
- [http_lagging_sessions_block_large_queries](bugs/http_lagging_sessions_block_large_queries.md)
- [new_session_keeps_positions_of_dark_region](bugs/new_session_keeps_positions_of_dark_region.md)
- [returned_increment_is_missing_from_session](bugs/returned_increment_is_missing_from_session.md)
- [session_export_forgets_reads](bugs/session_export_forgets_reads.md)
- [session_forgets_imported_token](bugs/session_forgets_imported_token.md)
- [session_names_missing_recovery_dependency](bugs/session_names_missing_recovery_dependency.md)

</details>

## Counters

- [Counter dots](counter-dots.md)

<details><summary>Bugs</summary>

- [blocked_writer_expires_across_keyspaces](bugs/blocked_writer_expires_across_keyspaces.md)
- [concurrently_reused_dot_counts_in_two_regions](bugs/concurrently_reused_dot_counts_in_two_regions.md)
- [counter_of_lost_home_stays_read_only](bugs/counter_of_lost_home_stays_read_only.md)
- [gapless_writer_gets_expired](bugs/gapless_writer_gets_expired.md)
- [new_writer_expired_after_heal](bugs/new_writer_expired_after_heal.md)
- [new_writers_wait_for_alias_owner](bugs/new_writers_wait_for_alias_owner.md)
- [old_writer_expires_in_home_region](bugs/old_writer_expires_in_home_region.md)
- [refused_increments_evict_other_writers](bugs/refused_increments_evict_other_writers.md)
- [repeated_increment_starves_on_broken_link](bugs/repeated_increment_starves_on_broken_link.md)
- [repeated_new_member_expires_writer](bugs/repeated_new_member_expires_writer.md)
- [reused_dot_counts_in_two_regions](bugs/reused_dot_counts_in_two_regions.md)
- [survivors_in_two_regions_drop_lesser_sum](bugs/survivors_in_two_regions_drop_lesser_sum.md)
- [unissued_writers_evict_recent_ones](bugs/unissued_writers_evict_recent_ones.md)
- [unknown_writer_is_refused_in_other_region](bugs/unknown_writer_is_refused_in_other_region.md)

</details>

## Feeds

- [Groups without backfill, and retirement](backfill.md)
- [Dropping a group or a trigger](dropping.md)
- [Feed events and cursors](feed-events.md)

<details><summary>Bugs</summary>

- [backfill_stalls_with_parts_at_several_replicas](bugs/backfill_stalls_with_parts_at_several_replicas.md)
- [backfill_stops_without_all_consumers](bugs/backfill_stops_without_all_consumers.md)
- [backfill_waits_for_other_group](bugs/backfill_waits_for_other_group.md)
- [backfill_waits_for_other_keyspace](bugs/backfill_waits_for_other_keyspace.md)
- [feed_empty_after_restart](bugs/feed_empty_after_restart.md)
- [feed_empty_while_finalizing](bugs/feed_empty_while_finalizing.md)
- [feedack_of_unwritten_key_succeeds](bugs/feedack_of_unwritten_key_succeeds.md)
- [no_backfill_during_hold](bugs/no_backfill_during_hold.md)
- [old_event_reaches_group_without_backfill](bugs/old_event_reaches_group_without_backfill.md)
- [redelivery_takes_over_20_seconds](bugs/redelivery_takes_over_20_seconds.md)
- [repeated_no_backfill_delivers_old_event](bugs/repeated_no_backfill_delivers_old_event.md)
- [restart_with_inactive_group_scans_log](bugs/restart_with_inactive_group_scans_log.md)
- [restart_with_inactive_group_scans_own_keyspace](bugs/restart_with_inactive_group_scans_own_keyspace.md)
- [restart_with_inactive_groups_is_quadratic](bugs/restart_with_inactive_groups_is_quadratic.md)
- [slow_feed_reader_is_reset](bugs/slow_feed_reader_is_reset.md)
- [unreadable_feed_is_reported_late](bugs/unreadable_feed_is_reported_late.md)

</details>

## Cold data

- [Cold data](cold-data.md)
- [Paged cold files](paged-cold-files.md)
- [Large values on disk](large-cold-values.md)
- [Eviction against release 0.5.0](eviction-regressions.md)
- [Checkpoints on an old store](endurance.md)

<details><summary>Bugs</summary>

- [acknowledged_prizes_stay_in_memory](bugs/acknowledged_prizes_stay_in_memory.md)
- [background_loads_stop_during_urgent_eviction](bugs/background_loads_stop_during_urgent_eviction.md)
- [cold_damage_discards_all_copies](bugs/cold_damage_discards_all_copies.md)
- [cold_damage_stops_eviction](bugs/cold_damage_stops_eviction.md)
- [cold_files_leave_clients_the_log_descriptors](bugs/cold_files_leave_clients_the_log_descriptors.md)
- [cold_keys_need_restart_after_read_outage](bugs/cold_keys_need_restart_after_read_outage.md)
- [cold_load_restarts_at_every_flush](bugs/cold_load_restarts_at_every_flush.md)
- [cold_pipeline_starves_other_updates](bugs/cold_pipeline_starves_other_updates.md)
- [cold_reads_refuse_other_updates](bugs/cold_reads_refuse_other_updates.md)
- [cold_standings_never_answer](bugs/cold_standings_never_answer.md)
- [copy_loads_unswept_events](bugs/copy_loads_unswept_events.md)
- [damaged_counter_block_stalls_stream](bugs/damaged_counter_block_stalls_stream.md)
- [digest_waits_for_damaged_cold_block](bugs/digest_waits_for_damaged_cold_block.md)
- [evicted_keys_keep_table_memory](bugs/evicted_keys_keep_table_memory.md)
- [evicted_supplier_keeps_lost_gap](bugs/evicted_supplier_keeps_lost_gap.md)
- [eviction_starves_race_backfill](bugs/eviction_starves_race_backfill.md)
- [feed_forgets_cold_events_after_restart](bugs/feed_forgets_cold_events_after_restart.md)
- [feed_omits_event_of_cold_tally](bugs/feed_omits_event_of_cold_tally.md)
- [group_without_backfill_exceeds_memory_limit](bugs/group_without_backfill_exceeds_memory_limit.md)
- [late_increments_exceed_memory_limit](bugs/late_increments_exceed_memory_limit.md)
- [many_keyspaces_delay_eviction](bugs/many_keyspaces_delay_eviction.md)
- [no_disk_alarm_before_eviction](bugs/no_disk_alarm_before_eviction.md)
- [old_cold_event_reaches_new_group](bugs/old_cold_event_reaches_new_group.md)
- [outage_keeps_closed_keys_in_memory](bugs/outage_keeps_closed_keys_in_memory.md)
- [race_losers_never_leave_memory](bugs/race_losers_never_leave_memory.md)
- [ranking_cache_pins_evicted_members](bugs/ranking_cache_pins_evicted_members.md)
- [read_only_disk_fails_cold_reads](bugs/read_only_disk_fails_cold_reads.md)
- [region_outage_stops_cold_file_checks](bugs/region_outage_stops_cold_file_checks.md)
- [repair_loads_abandoned_rounds](bugs/repair_loads_abandoned_rounds.md)
- [repair_loads_all_cold_counters](bugs/repair_loads_all_cold_counters.md)
- [repair_loads_all_cold_tallies_of_race](bugs/repair_loads_all_cold_tallies_of_race.md)
- [repair_loads_sealed_race_losers](bugs/repair_loads_sealed_race_losers.md)
- [restart_in_cut_stops_sweep](bugs/restart_in_cut_stops_sweep.md)
- [restart_loads_paid_tallies](bugs/restart_loads_paid_tallies.md)
- [restarted_replica_exceeds_memory_limit](bugs/restarted_replica_exceeds_memory_limit.md)
- [returning_region_exceeds_memory_limit](bugs/returning_region_exceeds_memory_limit.md)
- [sealed_keyspace_never_leaves_memory](bugs/sealed_keyspace_never_leaves_memory.md)
- [sealed_numbers_stay_in_memory](bugs/sealed_numbers_stay_in_memory.md)
- [standings_of_cold_board_never_answer](bugs/standings_of_cold_board_never_answer.md)
- [superseded_cold_file_restarts_delta](bugs/superseded_cold_file_restarts_delta.md)
- [sweep_loads_whole_sealed_keyspaces](bugs/sweep_loads_whole_sealed_keyspaces.md)

</details>

## Limits and overload

- [Bounded turns](bounded-turns.md)
- [Large values](large-values.md)
- [Overload](overload.md)
- [Reason codes](reason-codes.md)
- [Statistics are shed first](shedding.md)
- [One limit on statistics for the whole cluster](bursts.md)
- [Redelivered wins](redeliveries.md)
- [A window on bulk updates](bulk-window.md): An origin appends statistics no faster than it joins those of others.
- [Fewer refusals at peak, and smoother overload](overload-tuning.md): Peers shed for the size of a backlog, and scans yield to queued updates.
- [Pacing eviction and checkpoints](background-pacing.md): Each gets a fixed share of the engine.

<details><summary>Bugs</summary>

- [batch_admin_requests_stall_replica](bugs/batch_admin_requests_stall_replica.md)
- [client_budgets_exceed_cgroup_limit](bugs/client_budgets_exceed_cgroup_limit.md)
- [default_budgets_exceed_cgroup_with_full_store](bugs/default_budgets_exceed_cgroup_with_full_store.md)
- [explain_accepts_oversized_key](bugs/explain_accepts_oversized_key.md)
- [fills_of_full_round_stall_every_replica](bugs/fills_of_full_round_stall_every_replica.md)
- [full_origin_refuses_increments_of_ready_replica](bugs/full_origin_refuses_increments_of_ready_replica.md)
- [full_origin_refuses_updates_of_ready_learner](bugs/full_origin_refuses_updates_of_ready_learner.md)
- [health_checks_stall_replica](bugs/health_checks_stall_replica.md)
- [health_checks_starve_admin_reports](bugs/health_checks_starve_admin_reports.md)
- [held_ruling_exceeds_reply_limit](bugs/held_ruling_exceeds_reply_limit.md)
- [http_replies_bypass_buffer_budget](bugs/http_replies_bypass_buffer_budget.md)
- [http_round_results_exhaust_memory](bugs/http_round_results_exhaust_memory.md)
- [huge_checkpoint_interval_panics](bugs/huge_checkpoint_interval_panics.md)
- [idle_connections_retain_parser_buffers](bugs/idle_connections_retain_parser_buffers.md)
- [large_page_readers_delay_others](bugs/large_page_readers_delay_others.md)
- [large_token_with_two_races_stalls_replica](bugs/large_token_with_two_races_stalls_replica.md)
- [late_updates_fill_forward_window](bugs/late_updates_fill_forward_window.md)
- [learner_drops_forwarded_updates](bugs/learner_drops_forwarded_updates.md)
- [log_exceeds_memory_limit](bugs/log_exceeds_memory_limit.md)
- [many_update_tokens_stall_replica](bugs/many_update_tokens_stall_replica.md)
- [nested_json_exceeds_buffer_budget](bugs/nested_json_exceeds_buffer_budget.md)
- [one_fill_lifts_the_batch_limit](bugs/one_fill_lifts_the_batch_limit.md)
- [one_large_origin_lifts_memory_limit_of_region](bugs/one_large_origin_lifts_memory_limit_of_region.md)
- [only_mirror_with_slow_disk_stops_mirroring](bugs/only_mirror_with_slow_disk_stops_mirroring.md)
- [only_origin_with_slow_disk_is_not_detected](bugs/only_origin_with_slow_disk_is_not_detected.md)
- [outcomes_of_ruled_round_stall_replica](bugs/outcomes_of_ruled_round_stall_replica.md)
- [oversized_batch_stalls_seals_forever](bugs/oversized_batch_stalls_seals_forever.md)
- [queries_of_disputed_slot_stall_replica](bugs/queries_of_disputed_slot_stall_replica.md)
- [rejected_rulings_stall_replica](bugs/rejected_rulings_stall_replica.md)
- [remote_log_replay_exceeds_memory_limit](bugs/remote_log_replay_exceeds_memory_limit.md)
- [replay_exceeds_memory_limit](bugs/replay_exceeds_memory_limit.md)
- [rulings_bypass_memory_limit](bugs/rulings_bypass_memory_limit.md)
- [saturated_links_refuse_all_updates](bugs/saturated_links_refuse_all_updates.md)
- [slow_mirror_between_cut_origins_stops_mirroring](bugs/slow_mirror_between_cut_origins_stops_mirroring.md)
- [slow_mirror_refuses_updates](bugs/slow_mirror_refuses_updates.md)
- [small_machine_refuses_allowed_http_body](bugs/small_machine_refuses_allowed_http_body.md)
- [small_machine_refuses_http_body_with_paths](bugs/small_machine_refuses_http_body_with_paths.md)
- [tokens_after_large_session_stall_connections](bugs/tokens_after_large_session_stall_connections.md)
- [unread_writer_replies_exceed_buffer_budget](bugs/unread_writer_replies_exceed_buffer_budget.md)
- [waits_with_many_thresholds_are_undercharged](bugs/waits_with_many_thresholds_are_undercharged.md)

</details>

## Backups

- [Backups and baseline imports](backup-and-import.md)
- [Incremental backups](incremental-backups.md)
- [Finality after a restore](restore-hold.md)

<details><summary>Bugs</summary>

- [backup_blocks_eviction](bugs/backup_blocks_eviction.md)
- [backup_complete_despite_old_disk](bugs/backup_complete_despite_old_disk.md)
- [backup_during_move](bugs/backup_during_move.md)
- [backup_of_empty_cluster_is_complete](bugs/backup_of_empty_cluster_is_complete.md)
- [backup_precedes_lossy_close](bugs/backup_precedes_lossy_close.md)
- [backup_splits_counter_of_cold_key](bugs/backup_splits_counter_of_cold_key.md)
- [current_schema_after_restore_pays_twice](bugs/current_schema_after_restore_pays_twice.md)
- [earlier_move_expires_replayed_increments](bugs/earlier_move_expires_replayed_increments.md)
- [false_replay_statement_delivers_skipped_events](bugs/false_replay_statement_delivers_skipped_events.md)
- [forwarded_feedack_ranks_by_clock_skew](bugs/forwarded_feedack_ranks_by_clock_skew.md)
- [incomplete_backup_fails_after_seal](bugs/incomplete_backup_fails_after_seal.md)
- [incomplete_backup_replay_pays_position_twice](bugs/incomplete_backup_replay_pays_position_twice.md)
- [interrupted_move_blocks_other_move](bugs/interrupted_move_blocks_other_move.md)
- [late_key_splits_move](bugs/late_key_splits_move.md)
- [local_cluster_is_restored_from_s3](bugs/local_cluster_is_restored_from_s3.md)
- [long_s3_download_is_not_resumed](bugs/long_s3_download_is_not_resumed.md)
- [many_failed_feedacks_disable_replay_barrier](bugs/many_failed_feedacks_disable_replay_barrier.md)
- [moved_counter_retry_counts_after_restore](bugs/moved_counter_retry_counts_after_restore.md)
- [output_directory_is_not_synced](bugs/output_directory_is_not_synced.md)
- [race_of_moved_keyspace_pays_position_twice](bugs/race_of_moved_keyspace_pays_position_twice.md)
- [race_without_home_is_never_decided](bugs/race_without_home_is_never_decided.md)
- [refused_feedack_loses_position](bugs/refused_feedack_loses_position.md)
- [replay_gives_race_position_twice](bugs/replay_gives_race_position_twice.md)
- [replay_to_source_exceeds_old_cap](bugs/replay_to_source_exceeds_old_cap.md)
- [replayed_dispute_loses_decided_event](bugs/replayed_dispute_loses_decided_event.md)
- [replayed_feedack_gives_old_event_to_other_group](bugs/replayed_feedack_gives_old_event_to_other_group.md)
- [replayed_feedack_reorders_cold_winners](bugs/replayed_feedack_reorders_cold_winners.md)
- [replayed_feedack_skips_acknowledged_winner](bugs/replayed_feedack_skips_acknowledged_winner.md)
- [replayed_increment_expires_after_move](bugs/replayed_increment_expires_after_move.md)
- [replayed_no_backfill_pays_cold_finishers](bugs/replayed_no_backfill_pays_cold_finishers.md)
- [replayed_no_backfill_reassigns_race_position](bugs/replayed_no_backfill_reassigns_race_position.md)
- [replayed_redundant_seal_fires_event](bugs/replayed_redundant_seal_fires_event.md)
- [replayed_seal_delivers_skipped_events](bugs/replayed_seal_delivers_skipped_events.md)
- [restart_reinstates_restore_hold](bugs/restart_reinstates_restore_hold.md)
- [restore_accepts_incomplete_backup](bugs/restore_accepts_incomplete_backup.md)
- [restore_accepts_records_of_other_type](bugs/restore_accepts_records_of_other_type.md)
- [restore_drops_new_event](bugs/restore_drops_new_event.md)
- [restore_during_move_refuses_replay](bugs/restore_during_move_refuses_replay.md)
- [restore_finishes_retirement](bugs/restore_finishes_retirement.md)
- [restore_loads_all_abandoned_rounds](bugs/restore_loads_all_abandoned_rounds.md)
- [restore_merges_writer_aliases](bugs/restore_merges_writer_aliases.md)
- [restore_procedure_fails_after_move](bugs/restore_procedure_fails_after_move.md)
- [restore_starts_without_restored_data](bugs/restore_starts_without_restored_data.md)
- [restored_local_cluster_cannot_resume](bugs/restored_local_cluster_cannot_resume.md)
- [restored_move_waits_for_race](bugs/restored_move_waits_for_race.md)
- [restored_region_misdirects_lost_writer](bugs/restored_region_misdirects_lost_writer.md)
- [restored_schema_hides_requested_seal](bugs/restored_schema_hides_requested_seal.md)
- [sealed_keyspace_without_home_accepts_no_ruling](bugs/sealed_keyspace_without_home_accepts_no_ruling.md)
- [second_restore_drops_part_of_cold_counter](bugs/second_restore_drops_part_of_cold_counter.md)
- [second_restore_reopens_final_keys](bugs/second_restore_reopens_final_keys.md)
- [short_s3_outage_fails_backup](bugs/short_s3_outage_fails_backup.md)
- [simultaneous_s3_backups_overwrite](bugs/simultaneous_s3_backups_overwrite.md)
- [spanning_backup_is_restored](bugs/spanning_backup_is_restored.md)
- [writer_of_omitted_region_cannot_replay](bugs/writer_of_omitted_region_cannot_replay.md)

</details>

## Import and export

<details><summary>Bugs</summary>

- [export_during_move_is_partial](bugs/export_during_move_is_partial.md)
- [export_is_world_readable](bugs/export_is_world_readable.md)
- [export_without_state_counts_twice](bugs/export_without_state_counts_twice.md)
- [foreign_open_state_drops_apostrophe](bugs/foreign_open_state_drops_apostrophe.md)
- [import_accepts_foreign_placeholder](bugs/import_accepts_foreign_placeholder.md)
- [import_accepts_rounded_identifier](bugs/import_accepts_rounded_identifier.md)
- [import_acknowledges_later_ruling](bugs/import_acknowledges_later_ruling.md)
- [import_alters_rows_silently](bugs/import_alters_rows_silently.md)
- [import_before_trigger_never_pays](bugs/import_before_trigger_never_pays.md)
- [import_foreign_state_keeps_padding](bugs/import_foreign_state_keeps_padding.md)
- [import_ignore_state_drops_rulings](bugs/import_ignore_state_drops_rulings.md)
- [import_into_started_round_drops_conflict](bugs/import_into_started_round_drops_conflict.md)
- [import_misreads_tsv_of_databases](bugs/import_misreads_tsv_of_databases.md)
- [import_of_huge_dispute_fails](bugs/import_of_huge_dispute_fails.md)
- [import_of_large_dispute_fails](bugs/import_of_large_dispute_fails.md)
- [import_of_null_marker_seals_round](bugs/import_of_null_marker_seals_round.md)
- [import_of_repeated_rows_drops_conflict](bugs/import_of_repeated_rows_drops_conflict.md)
- [import_of_truncated_cell_seals_round](bugs/import_of_truncated_cell_seals_round.md)
- [import_passes_memory_limit_of_demoted_origin](bugs/import_passes_memory_limit_of_demoted_origin.md)
- [import_rejects_csv_without_last_line_end](bugs/import_rejects_csv_without_last_line_end.md)
- [import_rejects_rivals_of_last_slot](bugs/import_rejects_rivals_of_last_slot.md)
- [import_state_column_drops_apostrophe](bugs/import_state_column_drops_apostrophe.md)
- [import_unmapped_state_drops_apostrophe](bugs/import_unmapped_state_drops_apostrophe.md)
- [import_with_stale_schema_pays_again](bugs/import_with_stale_schema_pays_again.md)
- [import_writes_unvalidated_rows_of_changed_file](bugs/import_writes_unvalidated_rows_of_changed_file.md)
- [json_export_without_state_counts_twice](bugs/json_export_without_state_counts_twice.md)
- [overloaded_import_row_discards_event](bugs/overloaded_import_row_discards_event.md)
- [redis_migration_drops_players](bugs/redis_migration_drops_players.md)
- [refused_acknowledgement_lets_import_fire_event](bugs/refused_acknowledgement_lets_import_fire_event.md)
- [rejected_import_row_discards_event](bugs/rejected_import_row_discards_event.md)
- [repeated_import_discards_seal_events](bugs/repeated_import_discards_seal_events.md)
- [truncated_count_fires_paid_prize](bugs/truncated_count_fires_paid_prize.md)
- [unlisted_marker_seals_round](bugs/unlisted_marker_seals_round.md)

</details>

## Upgrades

- [Dropping wire versions 5 and 6](dropping-wire-versions-5-and-6.md)
- [Rolling upgrades](rolling-upgrades.md)

<details><summary>Bugs</summary>

- [accept_loss_ends_restore_in_one_old_shard](bugs/accept_loss_ends_restore_in_one_old_shard.md)
- [activation_counts_removed_voters](bugs/activation_counts_removed_voters.md)
- [activation_during_schema_change_counts_removed_voters](bugs/activation_during_schema_change_counts_removed_voters.md)
- [backup_after_upgrade_needs_every_replica](bugs/backup_after_upgrade_needs_every_replica.md)
- [cancel_move_fails_at_shards_of_0_4_0](bugs/cancel_move_fails_at_shards_of_0_4_0.md)
- [chosen_event_ids_collide_in_old_keyspace](bugs/chosen_event_ids_collide_in_old_keyspace.md)
- [concurrent_changes_void_each_other](bugs/concurrent_changes_void_each_other.md)
- [downgrade_during_activation](bugs/downgrade_during_activation.md)
- [false_name_statement_pays_twice](bugs/false_name_statement_pays_twice.md)
- [first_member_crash_keeps_removed_voters](bugs/first_member_crash_keeps_removed_voters.md)
- [interrupted_rekeying_refuses_replay](bugs/interrupted_rekeying_refuses_replay.md)
- [migration_accepts_foreign_files](bugs/migration_accepts_foreign_files.md)
- [migration_accepts_later_foreign_segment](bugs/migration_accepts_later_foreign_segment.md)
- [previous_release_rejects_new_permit](bugs/previous_release_rejects_new_permit.md)
- [rekeyed_tally_blocks_seal](bugs/rekeyed_tally_blocks_seal.md)
- [rollback_after_failed_conversion](bugs/rollback_after_failed_conversion.md)
- [runbook_replay_is_refused_before_activation](bugs/runbook_replay_is_refused_before_activation.md)

</details>

## Client libraries

- [Retries, hedges and dots in the client](client-retries.md)
- [Reads at a slow replica](slow-replica-reads.md)
- [One Python core for blocking and asyncio callers](python-client.md)

<details><summary>Bugs</summary>

- [ban_recipe_fails_for_rotated_quest](bugs/ban_recipe_fails_for_rotated_quest.md)
- [ban_recipe_pays_after_quest_move](bugs/ban_recipe_pays_after_quest_move.md)
- [ban_recipe_pays_quest_prize](bugs/ban_recipe_pays_quest_prize.md)
- [changing_token_delays_other_sessions](bugs/changing_token_delays_other_sessions.md)
- [invented_token_delays_shared_request](bugs/invented_token_delays_shared_request.md)
- [late_update_at_learner_splits_client_session](bugs/late_update_at_learner_splits_client_session.md)
- [late_update_splits_client_session](bugs/late_update_splits_client_session.md)
- [python_acknowledged_update_raises_refusal](bugs/python_acknowledged_update_raises_refusal.md)
- [python_batch_timeouts_add_up](bugs/python_batch_timeouts_add_up.md)
- [python_call_returns_to_preferred_region](bugs/python_call_returns_to_preferred_region.md)
- [python_coalesced_call_exceeds_timeout](bugs/python_coalesced_call_exceeds_timeout.md)
- [python_failover_splits_other_sessions](bugs/python_failover_splits_other_sessions.md)
- [python_feed_stays_in_dark_region](bugs/python_feed_stays_in_dark_region.md)
- [python_fill_of_next_request_disputes_round](bugs/python_fill_of_next_request_disputes_round.md)
- [python_oversized_token_fails_other_sessions](bugs/python_oversized_token_fails_other_sessions.md)
- [python_request_timeout_splits_other_sessions](bugs/python_request_timeout_splits_other_sessions.md)
- [python_retry_after_close](bugs/python_retry_after_close.md)
- [python_retry_lets_fill_pass_last_fill](bugs/python_retry_lets_fill_pass_last_fill.md)
- [python_retry_lets_seal_overtake](bugs/python_retry_lets_seal_overtake.md)
- [python_stale_address_raises_noauth](bugs/python_stale_address_raises_noauth.md)
- [python_writer_outlives_region_change](bugs/python_writer_outlives_region_change.md)
- [rust_failover_splits_other_sessions](bugs/rust_failover_splits_other_sessions.md)
- [rust_feed_stays_in_dark_region](bugs/rust_feed_stays_in_dark_region.md)
- [rust_hedge_disputes_closed_round](bugs/rust_hedge_disputes_closed_round.md)
- [rust_merged_queries_overloaded](bugs/rust_merged_queries_overloaded.md)
- [rust_merged_query_fails_with_neighbor](bugs/rust_merged_query_fails_with_neighbor.md)
- [rust_merged_query_takes_two_timeouts](bugs/rust_merged_query_takes_two_timeouts.md)
- [rust_merged_update_splits_other_sessions](bugs/rust_merged_update_splits_other_sessions.md)
- [rust_query_timeout_hides_results](bugs/rust_query_timeout_hides_results.md)
- [rust_retry_lets_seal_overtake](bugs/rust_retry_lets_seal_overtake.md)
- [unknown_admin_field_retires_keyspace](bugs/unknown_admin_field_retires_keyspace.md)

</details>

## Connectors

- [Connectors](connectors.md), their [lost and failing messages](source-losses.md), and the [rates of sinks](sink-rates.md)

<details><summary>Bugs</summary>

- [ban_misses_hash_tag_before_colon](bugs/ban_misses_hash_tag_before_colon.md)
- [ban_misses_player_after_hash_tag](bugs/ban_misses_player_after_hash_tag.md)
- [ban_recipe_ignores_hash_tags](bugs/ban_recipe_ignores_hash_tags.md)
- [brace_in_name_escapes_ban](bugs/brace_in_name_escapes_ban.md)
- [cancelled_commit_confirms_unreplicated_row](bugs/cancelled_commit_confirms_unreplicated_row.md)
- [corrupt_kafka_record_counts](bugs/corrupt_kafka_record_counts.md)
- [cut_off_first_region_hides_prizes](bugs/cut_off_first_region_hides_prizes.md)
- [dark_first_region_delays_verdicts](bugs/dark_first_region_delays_verdicts.md)
- [dark_region_hides_new_keyspace](bugs/dark_region_hides_new_keyspace.md)
- [dead_first_postgres_host_stops_ledger](bugs/dead_first_postgres_host_stops_ledger.md)
- [dead_letter_is_truncated](bugs/dead_letter_is_truncated.md)
- [dead_letters_have_one_replica](bugs/dead_letters_have_one_replica.md)
- [deleted_dead_letter_stream_stays_missing](bugs/deleted_dead_letter_stream_stays_missing.md)
- [events_that_time_out_delay_others](bugs/events_that_time_out_delay_others.md)
- [failing_events_hide_prize_from_standby](bugs/failing_events_hide_prize_from_standby.md)
- [hash_tag_escapes_ban](bugs/hash_tag_escapes_ban.md)
- [heartbeat_keyspace_divides_shard_schemas](bugs/heartbeat_keyspace_divides_shard_schemas.md)
- [invalid_message_counts_before_its_keyspace_exists](bugs/invalid_message_counts_before_its_keyspace_exists.md)
- [isolated_replica_hides_ban](bugs/isolated_replica_hides_ban.md)
- [isolated_replica_hides_new_keyspace](bugs/isolated_replica_hides_new_keyspace.md)
- [kafka_consumer_protocol_stops_source](bugs/kafka_consumer_protocol_stops_source.md)
- [kafka_keys_exceed_pending_limit](bugs/kafka_keys_exceed_pending_limit.md)
- [kafka_offset_beyond_log_end_skips_messages](bugs/kafka_offset_beyond_log_end_skips_messages.md)
- [key_layout_ignores_ban_of_tagged_player](bugs/key_layout_ignores_ban_of_tagged_player.md)
- [key_layout_pays_banned_player_after_move](bugs/key_layout_pays_banned_player_after_move.md)
- [late_result_counts_after_retirement](bugs/late_result_counts_after_retirement.md)
- [layout_inside_hash_tag_pays_banned_player](bugs/layout_inside_hash_tag_pays_banned_player.md)
- [limited_nats_consumer_is_healthy_and_idle](bugs/limited_nats_consumer_is_healthy_and_idle.md)
- [long_call_timeout_prevents_takeover](bugs/long_call_timeout_prevents_takeover.md)
- [missing_kafka_topic_is_healthy](bugs/missing_kafka_topic_is_healthy.md)
- [mistyped_field_is_hash_tag](bugs/mistyped_field_is_hash_tag.md)
- [move_turns_messages_into_dead_letters](bugs/move_turns_messages_into_dead_letters.md)
- [moved_bans_stop_sinks](bugs/moved_bans_stop_sinks.md)
- [new_dead_letter_subject_stops_source](bugs/new_dead_letter_subject_stops_source.md)
- [one_way_cut_keeps_sink_on_standby](bugs/one_way_cut_keeps_sink_on_standby.md)
- [orphaned_transaction_blocks_ledger](bugs/orphaned_transaction_blocks_ledger.md)
- [partial_retirement_strands_prizes](bugs/partial_retirement_strands_prizes.md)
- [paused_first_postgres_host_stops_ledger](bugs/paused_first_postgres_host_stops_ledger.md)
- [pooler_sends_rows_to_other_table](bugs/pooler_sends_rows_to_other_table.md)
- [postgres_sink_falls_back_to_cleartext](bugs/postgres_sink_falls_back_to_cleartext.md)
- [preferred_minority_hides_its_prizes](bugs/preferred_minority_hides_its_prizes.md)
- [read_only_connections_stop_ledger](bugs/read_only_connections_stop_ledger.md)
- [read_only_host_displaces_slow_primary](bugs/read_only_host_displaces_slow_primary.md)
- [region_down_at_start_is_not_watched](bugs/region_down_at_start_is_not_watched.md)
- [rejected_result_counts_as_win](bugs/rejected_result_counts_as_win.md)
- [reloaded_asynchronous_commit_loses_rows](bugs/reloaded_asynchronous_commit_loses_rows.md)
- [replaced_kafka_topic_skips_messages](bugs/replaced_kafka_topic_skips_messages.md)
- [replay_after_restore_pays_banned_player](bugs/replay_after_restore_pays_banned_player.md)
- [retired_round_drops_win_of_accepted_result](bugs/retired_round_drops_win_of_accepted_result.md)
- [retried_nats_messages_starve_other_shards](bugs/retried_nats_messages_starve_other_shards.md)
- [retry_confirms_unreplicated_row](bugs/retry_confirms_unreplicated_row.md)
- [second_move_of_bans_stops_sink](bugs/second_move_of_bans_stops_sink.md)
- [second_sink_overrides_ban](bugs/second_sink_overrides_ban.md)
- [session_of_dark_region_stops_verdicts](bugs/session_of_dark_region_stops_verdicts.md)
- [sharded_verdicts_cannot_be_moved](bugs/sharded_verdicts_cannot_be_moved.md)
- [silent_destination_prevents_failover](bugs/silent_destination_prevents_failover.md)
- [sink_of_dark_region_displaces_leader](bugs/sink_of_dark_region_displaces_leader.md)
- [slash_in_name_escapes_ban](bugs/slash_in_name_escapes_ban.md)
- [source_is_healthy_without_one_shard](bugs/source_is_healthy_without_one_shard.md)
- [source_layout_shadows_layout_of_destination](bugs/source_layout_shadows_layout_of_destination.md)
- [source_rejects_constant_hash_tag](bugs/source_rejects_constant_hash_tag.md)
- [sources_with_one_consumer_divide_messages](bugs/sources_with_one_consumer_divide_messages.md)
- [split_region_hides_prizes](bugs/split_region_hides_prizes.md)
- [stale_nats_acknowledgement_drops_message](bugs/stale_nats_acknowledgement_drops_message.md)
- [standby_repeats_calls_after_outage](bugs/standby_repeats_calls_after_outage.md)
- [standby_repeats_calls_during_backlog](bugs/standby_repeats_calls_during_backlog.md)
- [standby_repeats_slow_calls](bugs/standby_repeats_slow_calls.md)
- [standby_takes_over_during_backlog](bugs/standby_takes_over_during_backlog.md)
- [stopped_nats_server_blocks_source_start](bugs/stopped_nats_server_blocks_source_start.md)
- [timeouts_exhaust_postgres_connections](bugs/timeouts_exhaust_postgres_connections.md)
- [unusual_subject_blocks_nats_messages](bugs/unusual_subject_blocks_nats_messages.md)

</details>

## Shards

- [Shards](shards.md), and [routing in the libraries](client-shard-routing.md)
- [One command line for several shards](shard-commands.md)

<details><summary>Bugs</summary>

- [accept_loss_covers_other_shards](bugs/accept_loss_covers_other_shards.md)
- [active_sink_without_one_shard_keeps_its_role](bugs/active_sink_without_one_shard_keeps_its_role.md)
- [dead_disk_restores_old_address](bugs/dead_disk_restores_old_address.md)
- [earlier_command_line_seals_one_shard](bugs/earlier_command_line_seals_one_shard.md)
- [edited_rotation_file_splits_period](bugs/edited_rotation_file_splits_period.md)
- [ended_race_blocks_move_after_division](bugs/ended_race_blocks_move_after_division.md)
- [export_splits_unfinished_move](bugs/export_splits_unfinished_move.md)
- [extended_declaration_omits_added_names](bugs/extended_declaration_omits_added_names.md)
- [fallback_backup_is_ignored_for_emptied_shard](bugs/fallback_backup_is_ignored_for_emptied_shard.md)
- [fallback_shard_lacks_retired_names](bugs/fallback_shard_lacks_retired_names.md)
- [frozen_group_makes_shard_unavailable](bugs/frozen_group_makes_shard_unavailable.md)
- [frozen_shard_blocks_ioredis_for_other_shard](bugs/frozen_shard_blocks_ioredis_for_other_shard.md)
- [invalid_addition_changes_one_shard](bugs/invalid_addition_changes_one_shard.md)
- [ioredis_buffer_key_lets_seal_pass](bugs/ioredis_buffer_key_lets_seal_pass.md)
- [ioredis_closes_connections_in_large_shard](bugs/ioredis_closes_connections_in_large_shard.md)
- [ioredis_master_change_lets_seal_pass](bugs/ioredis_master_change_lets_seal_pass.md)
- [ioredis_seal_passes_earlier_updates](bugs/ioredis_seal_passes_earlier_updates.md)
- [ioredis_slot_refresh_lets_seal_pass](bugs/ioredis_slot_refresh_lets_seal_pass.md)
- [library_forgets_region_of_removed_replica](bugs/library_forgets_region_of_removed_replica.md)
- [library_keeps_six_failed_addresses](bugs/library_keeps_six_failed_addresses.md)
- [python_threads_fail_behind_balancer](bugs/python_threads_fail_behind_balancer.md)
- [ready_replica_refuses_other_shard](bugs/ready_replica_refuses_other_shard.md)
- [redirect_to_ipv6_address_has_brackets](bugs/redirect_to_ipv6_address_has_brackets.md)
- [redis_py_stays_at_isolated_replica](bugs/redis_py_stays_at_isolated_replica.md)
- [refused_region_removal_changes_one_shard](bugs/refused_region_removal_changes_one_shard.md)
- [refused_retirement_deletes_moved_keys](bugs/refused_retirement_deletes_moved_keys.md)
- [region_is_added_to_one_shard](bugs/region_is_added_to_one_shard.md)
- [removed_address_is_refused_for_other_shard](bugs/removed_address_is_refused_for_other_shard.md)
- [replayed_no_backfill_skips_later_rounds](bugs/replayed_no_backfill_skips_later_rounds.md)
- [restored_move_of_one_shard_refuses_replay](bugs/restored_move_of_one_shard_refuses_replay.md)
- [retirement_with_shard_down_deletes_moved_keys](bugs/retirement_with_shard_down_deletes_moved_keys.md)
- [rotation_ignores_failed_schema_fetch](bugs/rotation_ignores_failed_schema_fetch.md)
- [rust_retry_joins_tokens_of_two_shards](bugs/rust_retry_joins_tokens_of_two_shards.md)
- [seal_after_fallback_restore_hides_unmoved_keys](bugs/seal_after_fallback_restore_hides_unmoved_keys.md)
- [shard_option_splits_schema](bugs/shard_option_splits_schema.md)
- [sink_without_verdict_shard_keeps_its_role](bugs/sink_without_verdict_shard_keeps_its_role.md)
- [spanning_default_gives_one_name_two_definitions](bugs/spanning_default_gives_one_name_two_definitions.md)

</details>

## Surviving a region

- [The interface of keyspaces that survive a region](spanning-interface.md)
- [Replication in the spanning region](spanning-replication.md)
- [The packets of a spanning member](spanning-packets.md)
- [Runs of a long outage, of acknowledgements and of the cost of spanning members](dark-region-runs.md)

<details><summary>Bugs</summary>

- [batch_of_fills_stays_in_dark_region](bugs/batch_of_fills_stays_in_dark_region.md)
- [forwarded_tokens_drop_other_updates](bugs/forwarded_tokens_drop_other_updates.md)
- [idle_feed_consumer_splits_session](bugs/idle_feed_consumer_splits_session.md)
- [lagging_spanning_waits_stall_replica](bugs/lagging_spanning_waits_stall_replica.md)
- [old_client_evicts_writers_of_dark_region](bugs/old_client_evicts_writers_of_dark_region.md)
- [partial_cut_refuses_rounds](bugs/partial_cut_refuses_rounds.md)
- [python_own_dot_stays_in_dark_region](bugs/python_own_dot_stays_in_dark_region.md)
- [resumed_region_rejects_new_keyspace](bugs/resumed_region_rejects_new_keyspace.md)
- [rust_query_stays_in_large_dark_region](bugs/rust_query_stays_in_large_dark_region.md)
- [rust_spanning_increment_fails_whole_batch](bugs/rust_spanning_increment_fails_whole_batch.md)
- [spanning_member_forgets_lost_region](bugs/spanning_member_forgets_lost_region.md)
- [spanning_member_forgets_state_delta](bugs/spanning_member_forgets_state_delta.md)
- [status_hides_refused_rounds](bugs/status_hides_refused_rounds.md)
- [write_only_batch_stays_in_dark_region](bugs/write_only_batch_stays_in_dark_region.md)
- [writer_of_dark_region_is_refused_elsewhere](bugs/writer_of_dark_region_is_refused_elsewhere.md)

</details>

## Deployment

- [Signals for load balancers and operators](signals.md)
- [Many threads on the Python client](python-threads.md)
- [Finding a slot in a packed round](slot-skip-table.md)

<details><summary>Bugs</summary>

- [connector_adds_keyspace_to_some_shards](bugs/connector_adds_keyspace_to_some_shards.md)
- [connector_health_hides_unreadable_feed](bugs/connector_health_hides_unreadable_feed.md)
- [cut_off_replica_hides_stalled_seals](bugs/cut_off_replica_hides_stalled_seals.md)
- [dark_region_pages_for_acknowledged_event](bugs/dark_region_pages_for_acknowledged_event.md)
- [dashboard_hides_failures_of_one_shard](bugs/dashboard_hides_failures_of_one_shard.md)
- [dead_home_region_alerts_every_region](bugs/dead_home_region_alerts_every_region.md)
- [dead_letters_at_connector_start_raise_no_alert](bugs/dead_letters_at_connector_start_raise_no_alert.md)
- [default_listeners_omit_ipv6](bugs/default_listeners_omit_ipv6.md)
- [default_readiness_gates_block_full_restart](bugs/default_readiness_gates_block_full_restart.md)
- [delayed_cancellation_splits_move](bugs/delayed_cancellation_splits_move.md)
- [disruption_budget_counts_failed_replica](bugs/disruption_budget_counts_failed_replica.md)
- [empty_region_passes_readiness](bugs/empty_region_passes_readiness.md)
- [feed_is_buffered_by_nginx](bugs/feed_is_buffered_by_nginx.md)
- [haproxy_backup_connection_hangs](bugs/haproxy_backup_connection_hangs.md)
- [haproxy_keeps_old_addresses](bugs/haproxy_keeps_old_addresses.md)
- [lagging_replica_ends_usable_session](bugs/lagging_replica_ends_usable_session.md)
- [prompt_panics_on_closed_pipe](bugs/prompt_panics_on_closed_pipe.md)
- [python_client_starts_while_shard_fails](bugs/python_client_starts_while_shard_fails.md)
- [readiness_gates_block_full_restart](bugs/readiness_gates_block_full_restart.md)
- [ready_metric_ignores_refusals](bugs/ready_metric_ignores_refusals.md)
- [removed_name_is_reused_in_other_shard](bugs/removed_name_is_reused_in_other_shard.md)
- [replaced_authority_issues_invalid_certificates](bugs/replaced_authority_issues_invalid_certificates.md)
- [restored_cluster_stalls_seals_without_page](bugs/restored_cluster_stalls_seals_without_page.md)
- [sealed_keyspace_keeps_ready_metric_at_zero](bugs/sealed_keyspace_keeps_ready_metric_at_zero.md)
- [status_hides_too_few_spanning_regions](bugs/status_hides_too_few_spanning_regions.md)
- [stock_client_starts_without_lost_shard](bugs/stock_client_starts_without_lost_shard.md)

</details>

## Security

<details><summary>Bugs</summary>

- [access_token_in_errors](bugs/access_token_in_errors.md)
- [altered_preamble_removes_member](bugs/altered_preamble_removes_member.md)
- [certificates_use_p384](bugs/certificates_use_p384.md)
- [chosen_event_ids_count_once](bugs/chosen_event_ids_count_once.md)
- [colliding_key_names_crash_every_replica](bugs/colliding_key_names_crash_every_replica.md)
- [colliding_members_stall_every_replica](bugs/colliding_members_stall_every_replica.md)
- [http_request_outlives_revocation](bugs/http_request_outlives_revocation.md)
- [removed_replica_redirects_clients](bugs/removed_replica_redirects_clients.md)
- [restart_forgets_removal_in_other_shard](bugs/restart_forgets_removal_in_other_shard.md)
- [url_with_secret_is_quoted_in_errors](bugs/url_with_secret_is_quoted_in_errors.md)
- [wait_outlives_removed_right](bugs/wait_outlives_removed_right.md)
- [waiting_feed_follows_moved_trigger](bugs/waiting_feed_follows_moved_trigger.md)
- [writer_id_works_with_other_token](bugs/writer_id_works_with_other_token.md)

</details>

## Speed

- [The baseline](baseline.md)
- [The cost of the fixes after 0.3.0](baseline-after-fixes.md)
- [First runs of outages, overload and age](outage-and-overload-runs.md)
- [Cheaper joins](cheaper-joins.md)
- [Less engine time for wins, scores and validation](engine-time.md)
- [The engine's cost, on a new store and on an old one](engine-cost.md)
- [Where the time of the main job goes](time-shares.md)
- [Release 0.5.0 at full size: where the time goes](full-size-0.5.0.md)
- [The datagram transport at full size](full-size-datagrams.md)
- [The main number with datagrams, and the slower catch-up](full-size-catch-up.md)
- [A learner that cannot join the peak](slow-learners.md)
- [Scheduling on two cores](thread-scheduling.md)
- [Fewer bytes at full size](full-size-fewer-bytes.md)
- [Tracing a heal on many machines](full-size-heal-trace.md)
- [Bursts and spanning members on many machines](full-size-bursts-and-spanning.md)
- [Early outputs, heals and bursts at full size](full-size-early-outputs.md)
- [Release 0.5.0 with real packets](real-packets.md)
- [The stage trace](stage-trace.md)
- [The path of a frame](frame-path.md)
- [The step to 100 times the load](hundredfold-load.md)
- [One join thread or several](join-threads.md)
- [The key table](key-table.md)
- [Runs at peak on 200 machines](peak-runs.md)
- [Runs of one region, up to 0.2.0](single-region-runs.md)
- [Runs on many machines before 0.4.0](runs-before-0.4.0.md)
- [Runs of 0.4.0 on many machines](release-runs.md)
- [Probes of what the machines allow](probes.md)
- [The cost of a small query request](query-latency.md)
- [Unbatched reads](unbatched-reads.md)
- [From RESP bytes to packed items](request-parsing.md)
- [Threads and sockets of a replica process](threading.md)

## Tests and structure

- [Verifying every answer of a distributed benchmark](benchmark-model.md)
- [Checking histories](checker.md)
- [The recorded histories of release 0.4.0](histories-of-0.4.0.md)
- [Recorded fault runs](fault-runs.md)
- [Independent checks of release 0.4.0](release-checks.md)
- [Tests that had become less strict](restored-tests.md), [those of the members](restored-tests-members.md), and [a review of changed tests](test-review.md)
- [Fuzzing a replica](fuzzing.md)
- [Making a simulated schedule cheap and sharp](simulator.md)
- [Grouping the code by subject](structure.md)
- [The user manual](manual.md)
- [The detailed rules of the protocol](protocol-rules.md)

<details><summary>Bugs</summary>

- [checker_keeps_answer_of_lost_close](bugs/checker_keeps_answer_of_lost_close.md)
- [fault_runs_time_no_heal](bugs/fault_runs_time_no_heal.md)
- [fixture_check_precedes_audit](bugs/fixture_check_precedes_audit.md)
- [premature_answer_in_a_benchmark](bugs/premature_answer_in_a_benchmark.md)
- [relaxed_tests](bugs/relaxed_tests.md)
- [resend_check_excused_a_forward](bugs/resend_check_excused_a_forward.md)
- [schedule_misses_late_removal](bugs/schedule_misses_late_removal.md)
- [schedules_omit_operations](bugs/schedules_omit_operations.md)
- [simulator_rejects_second_loss_record](bugs/simulator_rejects_second_loss_record.md)
- [simulator_stops_checking_after_loss](bugs/simulator_stops_checking_after_loss.md)
- [slow_repairs_in_schedules](bugs/slow_repairs_in_schedules.md)
- [tests_need_manual_setup](bugs/tests_need_manual_setup.md)
- [undiagnosed_schedules](bugs/undiagnosed_schedules.md)

</details>
