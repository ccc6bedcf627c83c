# An independent check of rules, deadlines, drops, ranks and connectors

The tester wrote none of this code. The method was to list the promises, read the code behind each, and script the likeliest break.
Reading found nearly all of the 17 bugs below. The random faults found none.

## What broke

Each was reproduced on a running cluster before its fix. The scripts are in `tests/faults/rules` unless they name another subject.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `schema retire results` made the wins final without the results that were disputed or in their appeal window. A player with the wins read `NEVER`. | Such a round has no event yet, and a retired source counts as finished. | The retirement first seals the source, waits for its rules, and fails on a dispute. | `retired_source_drops_undecided_results` |
| A payer that was added with `--no-backfill`, as the manual says, got old prizes: over 4,096 after a backfill of 400,000 results. | The rule had not counted them yet, so their wins were new. | The command waits for the earlier events of every rule that feeds the keyspace, in every shard. | `group_without_backfill_gets_wins_of_pending_rule` |
| The winner `x","bonus":"eve` gave eve a win through a second rule, and `\u0061da` gave ada one. | Only the connector escaped the fields of a JSON `value`. | The shared templates escape them. | Rust: `field_cannot_leave_its_string_in_a_json_value` |
| With shards, `schema rotate` lost the podium of one shard for good. | One shard retired its keys before the other had read their scores. | The check that precedes a retirement waits for a due derived seal, and for the ranks. | `retirement_strands_ranks_of_other_shard` |
| NATS deleted 90 messages, and `/health` was 200. | After a restart, an update and another restart, the server reports a new creation time. The stream then looked new. | A stream is new only if its consumer is too. | `connectors/updated_stream_hides_lost_messages` |
| Every update was rejected if a trigger with `rank_at_most` had a rule with `{position}`. | Validation had a sample position only for races. | It has one for ranks. | Rust: `update_fits_a_rule_with_the_rank_as_its_position` |
| After a restore, `FEEDACK TRIGGER '$rule' KEY` replied `OK` and skipped nothing, so the targets never sealed. | The rule had a new group. | The name stands for the newest one. | `invalid_event_cannot_be_skipped_after_restore` |
| `import --acknowledge-events` was refused after `drop-trigger` of the only rule. | It tested whether the keyspace has ever had one. | It tests the current triggers. | The same |
| A round with 120 MB of updates stayed pending forever. | All were sent at once, and exceeded the other shard's queue on each attempt. | Full requests are sent one at a time. | `large_round_exceeds_update_queue` |
| With shards, `schema show` failed for good after a finished target got `closes_at`. | The schema text was then no valid file. | That setting is refused until the source is retired. | Rust: `target_of_a_finished_rule_gets_closes_at_only_after_the_retirement_of_its_source` |
| `schema rotate` failed once for a shard that had missed a period. | It added `results_*` before `wins_*`, in the order of their names. | Targets come first. | `rotation_adds_source_before_target` |
| After a restore, `LatchdbRuleUpdatesRejected` fired although nothing was lost. | The rerun sent its updates to a retired target. | Those do not count. | `rerun_alerts_on_retired_target` |
| A webhook that always replied 429 with `Retry-After: 0` got 30,002 calls in 5 s, for one prize. | Each reply reset the next call to the present. | A pause lasts at least 1 s. | Rust: `retry_after_of_zero_still_pauses` |
| Imported results in an appeal window still count as new after `--no-backfill`. | They cannot be told from live ones, and a window can last for days. | Only the manual changed: seal them first. | None |
| An appeal window never ends if every replica restarts more often than it lasts. The manual said "up to twice as long". | Its start is only in memory. | A [file](deadlines.md#the-clocks) has the starts. | `restarts_extend_appeal_window_without_limit` |
| A target whose home region is destroyed gets no more wins, and never seals. | The runbook's remedy is a move, which a rule forbids. | A [move](rules.md#moves) redirects the rule. | `target_without_home_cannot_be_moved` |
| After a restore, a group without backfill cannot be added at its original point of the replay. It got old prizes, and is now refused. | Replayed results count only after `accept-loss`. | **Open** for the events that fired after the original command, and were not delivered. | The third check of `group_without_backfill_gets_wins_of_pending_rule` |

For the retirement, a search for undecided rounds would have avoided the seal. It would have to run twice, before and after updates stop, and to read
every cold key each time. A sealed keyspace needs one search, which `remove-region` already had.
The cost is that a retirement that fails on a dispute leaves the source sealed. The simulator reported that as `pending_until_closed` in ranked schedules, until its
operator recorded the possible seal. A source with pending events is not sealed, because it may still be in use.

## What held

- **Random faults.** Three writers reported results for 50 s, 5% of them twice with another winner, to a schema with `seal_after`, `closes_at` and two levels of rules. Replicas were killed,
  wiped and cut off, also a whole shard or region at once, and most keys were cold. Each result's outcome was checked against its replies, and each final total against a calculation from
  those outcomes. Nine runs, three each with learners, two shards in two regions, and spanning members, had 124,000 results, 6,000 disputes and no difference.
- **Values.** Amounts and scores at both ends of their range, keys at and beyond 1,024 bytes, NUL, line ends, lone surrogates, and JSON nested 20,000 deep. Each got `ERR` or counted. 23 doubtful schemas got a clear error, or were valid.
- **Derived keyspaces** rejected each kind of update through RESP and the Python library, and cannot be the destination of a move.
- **Deadlines.** A `closes_at` of 1970, one on the destination of a move, and one added to a keyspace that is not sealable. Windows across a move. Two clocks that jumped two hours ahead, one after
  the other. The loss of two disks across `closes_at`, with a replay.
- **The upgrade** from 0.5.0 with cold keys, a ruling and a sealed source. The new settings were refused until the activation, and the backfill was exact.
- **Drops** and a retirement under load on two shards, followed by a restart and a restore. The drop of an inactive group releases a `closes_at` that waited for it.
- **Targets in other home regions,** a race that feeds a rule, and two shards that were both full of each other's pending events.
- **Ranks** that were added to existing keys, across a wiped disk, a division into three shards and a restart, against a calculation. So did those of cold and individually sealed keys of all three types, with later groups.
- **NATS retention** by subject, by age, by a purge and by a single deletion.
- **PostgreSQL** had exactly one row for each of 32,006 events, after two crashes of the server and two of a sink. The keys had quotes, backslashes and NUL, and only a row that broke a constraint stayed pending.
- **Kafka.** Neither Debian nor conda-forge has Apache Kafka or Redpanda, so this ran against Tansu 0.6.0, another broker of that protocol. The source created its retry topic with the four
  partitions of its topic, deferred ten messages, and applied them after a restart. Apache Kafka remains untested, and so do replicated topics.

The Rust library ran only as part of the connector and the command line.

## Flagged runs that were no bugs

| Observation | Explanation |
|---|---|
| The first three runs with random faults reported every result as wrong. | The checker's queries lacked a session. |
| Of 1,110 new schedules with rules, seed 700001141 failed `answers_persist`. | The checker took the drop of another trigger's group for the end of the rule's source, and so dated the derived seal too early. That is fixed, and makes it stricter. |
| After a killed connector, its successor got no Kafka message. The lag was 4 instead of 10. | A plain librdkafka consumer showed the same: that broker kept the dead member for over 40 s, and its end offsets count batches. |
| After a purge of a work queue, 100 wins were missing and 95 were reported. | nats-server 2.9.10 also dropped the pending state of the five retained messages, which it had sent to a killed instance. `/health` failed. |
| 33 wins were missing after an outage beyond `max_age`, and 100 were reported. | The others had been `UNKNOWN`, and took effect. |
| One event that always gets 429 delayed 300 others by 51 s. | It was alone for 20 s, so the pause had grown as documented. |
| A shard stayed above 115% of its memory limit, with its rule paused. | Its ranked keys, which never leave memory, exceeded the limit. |
| `event_id = "{value.winner}"` and, for `slots(64)`, `event_id = "{name}"` are accepted, although they count a player once. | Both can be meant. |
| `drop-trigger` of the last unfinished rule seals a derived keyspace that has a finished one. | That follows from the definition, and the manual now says so. |
