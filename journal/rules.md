# Rules and derived keyspaces

## The problem

No key could feed another, so every application wrote a relay. The obvious one, which fills a result and tallies its win in one request, gives
both players the win when the result is disputed. A careful relay, which tallies only from `OUTCOME`, can still be behind when `wins` is sealed. A
player with 100 wins then reads `NEVER`.

## The design

A rule is a consumer group that the replicas run. Its inputs are final and its updates idempotent, so a second execution costs only time. There is
no leader, lease or stored cursor. The only new protocol ends the writes to a target:

1. A rule has *finished* in a shard once its source is sealed, has no dispute without a ruling, and has no pending event. That only ever becomes true, so an old
   report from any replica of another shard suffices.
2. Each shard then records `FinishRules` for its own part of the target, and seals it if it is derived.
3. After a loss or a restore of any shard, every shard gives each rule a new group with `RerunRules`. A shard accepts only those reports that name all its own losses.

`tools/models/src/derived_seal.rs` has two shards, two losses and a restore from backups of different moments. Its 139,000 states have no violation, and each of its ten
mutants has one.

## Options that lost

| Option | Why not |
|---|---|
| Derive during the join | A round has winners in many shards, and every replica would have to reach them. |
| A task in the server that acts as a client | The simulator could not run it, and each value would be copied into an answer. |
| One elected origin for each rule | An election saves only duplicates that are harmless anyway, and one engine would do all the work. |
| After a loss, scan the source and send every update, without a new group | The scanning replica can lack an event that another has already acknowledged, whose update is lost. No later step would find it. |
| Drop the acknowledgements while a backup is restored | That covers no loss of logs, so the second mechanism is needed anyway. |
| `--no-backfill` for a rule | A rerun cannot tell a skipped event from an applied one, and would count old wins a second time. |
| Import into a derived keyspace | An imported total has another event ID than the rule's updates, so both would count. |
| Keep an event pending when a full round rejects its fill | One wrong report would hold the end of the season, and no ruling can change that round. It is counted and alerts instead. |

## What the model added

The first design finished a target as soon as the reports allowed it. A seal could then outlive an update that only a lost region had, and a closed keyspace cannot wait
for a rerun, since the catalog does not change before `accept-loss`. So the decision of `FinishRules` needs the finality of the target's own scope, which shows that
the deciding replica has every update. The model assumes that this replica's data survives whatever the seal survives.

A race in a target needed one change. After a restore, the payer repeats its acknowledgements to keep the positions that it has paid, but the replayed results count only after
`accept-loss`. In a target, such an acknowledgement therefore holds a position before its key has met the condition again.

## What the tests found

- **The memory limit stopped the rules for good.** Their updates were refused like a client's, although only an acknowledged event lets its key leave memory. A first fix
  allowed them up to 115% of the limit, and four of the simulator's random schedules then stalled there. Now that bound applies only to updates from other shards and to a backfill of cold keys.
- **A repeated event found its value evicted again** on every pass. A page of events now waits for its cold keys.
- **The search for disputes ran on a timer,** so the wins of 2 million results became final after 5.5 s. It now continues on each turn of the engine.

## Moves

A keyspace with a rule could not be moved, so a target whose home region was destroyed never got another win. `FinishMove` now rewrites the rules that name the keyspace.

- **`RETIRED` counted as success,** since a target is retired only after its rules. Shards finish a move at different times, so the wins of a slower shard would have been dropped. A rule's update of a moved keyspace is refused instead.
- **Reports name their targets.** A shard that had moved one found no rule for it in the report of a shard that had not, and would have sealed it early. Original names are compared instead.
- **A moved source gets a new group, without acknowledgements.** Copying them is cheaper, but a rerun during the move would invalidate the copy. Each event therefore runs once more.

The simulator's `rules::moves` has a test for each, and the first two have a mutation. The model has no moves.

## Measurements

`benchmarks/measure_rules.py` sends 100,000 results a second for 15 s to three replicas of two cores each. In three runs, none was refused, and the totals were exact. A win was readable 2.8 to 4.2 ms after its
result's seal at the median, and 12 to 17 ms at p99. Each engine thread used about 0.85 cores. The wins were final 0.7 to 0.8 s after the seal of the results.

Three later runs on an idle machine had no refusal either. The win followed the seal by 7.3 to 7.8 ms at p99, and by at most 9 ms, and the wins were final after 0.44 to 0.55 s.

200,000 a second saturate the engine. In one run of 10 s, none was refused either, but a seal took 1.3 s at p99, and its win another 216 ms.

## Costs

- Each result causes a second commit for its updates, and a third for its acknowledgement.
- The origin parses a value once to validate it, and once more to render it.
- Updates to other shards use a connection of their own, in JSON with base64. That is a third more bytes, within a region.

## A group without backfill after a restore

A replayed result counts only after `accept-loss`, so a group without backfill cannot be added to a target at its original point of the replay. Added at the end, it missed the prizes that had fired since.

Two restores solve that without new protocol: replay the earlier results, accept the loss, add the group, back up, restore again, and replay the rest.
`second_restore_keeps_prizes_of_group_without_backfill` checks it. It fails if the source's `closes_at` has passed, because the first acceptance then seals it.

The complete fix is an acceptance in stages, which raises the watermarks of the backup at `--earlier-updates-replayed` and keeps deadlines suspended. A [dispute that is replayed too late](bugs/replayed_dispute_loses_decided_event.md) would then get `SEALED`
instead of losing its event. It changes the rules of `loss_hold`, and of replayed race positions, and is not built.
