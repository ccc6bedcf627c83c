# An independent check of the storage and of ranks

It covers incremental backups, split maps, backlogs on disk, parity, the memory reserve and ranked keyspaces, and then copies of files, moves of rules and the
limit of ranked keys. The checker is a model that wrote none of them. Every find came from reading the code or from trying a command. Random faults found nothing.

## Finds

| Symptom | Cause | Fix, and its test |
|---|---|---|
| **A podium was not paid.** One replica returned an empty, complete feed, and would have called a rule finished. | `ranked` was added after keys had left memory. The sweep of the new group ran before the ranks existed, and only a reader of the standings loads the other keys. The replicas that plan the decision are such readers, and the others are not. | Each check for a complete feed starts that load and waits for it. `rank_trigger_fires_for_keys_that_left_memory_before_the_keyspace_was_ranked` |
| A restore gave an old podium to a group without backfill. | The steps postponed such a group only after a `schema seal`, and not after `closes_at`. The cluster cannot tell the two orders apart. | The manual |
| After a restart with a full store, the wins were refused. | Without a baseline, the whole size of a keyspace counted as its growth. | The baseline is the first measurement, and no keyspace is blamed before 1% of growth. `memory_reserve.rs` has this test and the next two. |
| A full learner, or a full replica outside the home region, refused all wins. | The origin decides. At 97% it had no reserve. | It tracks the growth from 80% on. The wins lose the reserve at a quarter of the greatest growth, which bounds them. |
| A rule that filled a set stopped the wins of other keyspaces. | Its source moves to disk, so it used the reserve until the store had 110%. | The sources of a growing keyspace count as growing. |
| A ranked statistic made a replica refuse every result, with 40% of its memory free. | All ranked keyspaces had one limit. | Statistics stop at 54%. `ranked_keys_spare_other_keyspaces` |
| After `backup s3://bucket/daily`, MinIO listed nothing under `daily/`. Later backups and restores failed. | The missing slash wrote an object at the key of the prefix. The mock has no such conflict. | That command is refused. `backup_chain_restores_or_names_damage` |

Two more were fixed later: `backup` [continued a chain](incremental-backups.md#verification-of-the-earlier-parts) whose first part had a flipped bit, and
a page of standings [skipped keys above the cap](ranked-keyspaces.md#pages-above-the-cap). One find, from reading alone, remains a [known issue](../docs/known-issues.md):
the rules of other shards can exhaust the reserve.

## Random schedules

No schedule had an incremental backup, a `map(tally)` or a copy of files. A [new range of seeds](../tools/simulator/README.md#with-a-chain-of-backups) has them all, and CI runs 30 seeds of it.

| Schedules | Count | Comparisons of a chain with a replica | Copies of files | Failures |
|---|---|---|---|---|
| Before copies of files existed | 817 | At least 250 | | None |
| Any rounds | 739 | 1,317 | 192 | None |
| With the loss of two disks or a region | 217 | 671 | 199 | None |
| With damaged cold files | 206 | 574 | 180 | None |
| With a rule and ranked keyspaces | 432 | 717 | 115 | None |
| With a spanning region | 95 | 190 | 7 | None |
| With a move, a removal or a split region | 730 | 2,174 | 411 | None |

Seed 23149, outside that range, reported an incomplete feed. The product was right: a race's first group was dropped, and the second had no backfill, so nobody saw some of the eight winners.
The checker took the race for undecided. It now counts such finishers, in `counts_a_finisher_that_no_group_receives_among_the_winners`.

## Real processes

A temporary script sent up to 1.4 million updates to three replicas with limits of 12 to 24 MiB, and compared them with a model. It had prizes, a rule, split maps and two
ranked keyspaces. Each of three groups was drained at another replica, and had to get every event under one ID and with the exact rank.
Its faults were kills, power losses of one or all replicas, wiped disks, flipped bits with and without parity, and restores of a chain. Later runs added power
losses during a copy of files, moves of each keyspace amid kills and backups, and ranked numbers that load on a second thread. All 11 complete runs held. It found nothing, so it was not kept.

These held too:

- **MinIO:** chains under plain and escaped prefixes, three simultaneous backups, and a restore. A damaged part or manifest is named, and the next backup after a damaged manifest is full.
  A manifest cannot be read through a symbolic link or a pipe: the error names its parts as missing.
- **Release 0.5.0:** a chain across the activation, a copy of its cold files, redelivered events of a map that was then split, and a podium on its keys and on its backup.
  It names the version of a manifest that it cannot read. A backup to a directory fails at its replicas with `unknown field base_position`, and one to a file works.
- **Ranks:** 10,000 distinct scores of 63 bits in two shards, also at a wiped replica. Moves of a rule's source and target with a dropped rule, a rule on ranks and a restore.
- **Shards:** the division of a chain, a chain that skips a stopped shard, and `--fallback-backup` with the ranks decided in only one shard. The replay gave the same podium and IDs.
- **The connector** delivered 90,000 prizes once each from a backlog on disk, through the restart of a replica.
- **Appeal windows** of 14 s ended after 15.1 to 15.2 s, through six restarts of every replica and with flipped or empty files of marks.
- **A blocked eviction** refuses results, and the rule still drains.

By reading only: the merging of ranks in both libraries, and the connector's rank events.

## Not tried

- Apache Kafka: neither Debian nor conda-forge has a broker.
- Real processes with spanning members, and a disk that is really full. The simulator has both.
