# The user manual

**Problem.** The README and the user guides had 30,000 words, and a first-time reader (a model) could not follow them. Each fix had added a clause
to a table cell, in terms that only the code defines. Over half of the README was known issues.

## Options

| Option | Result |
|---|---|
| Shorten every sentence | Not tried again: it had caused the problem. |
| Keep every case, and explain each | Not built. The cases alone had 6,600 words in the operations page. |
| **Cover fewer cases, in whole sentences, and define each term once** (chosen) | The same guides have about 26,000 words, including a new page on sizing. |

The plan was about 20,000 words. The guarantees, the data model and the runbook missed their shares by the most, because tests cite their rules, and
an operator needs each step. Backups and imports got their own pages. The memory figures of the sizing page are differences of `memory_bytes` in the status of
a region of three, with 8-digit names: 52 bytes for each of 200,000 `max` keys (63 with UUIDs), 487 for each of 10,000 tallies of 50 events, and
717 for each of 3,000 rounds. Its growth of cold data is estimated from the compressed sizes in [endurance](endurance.md).

## Cases that the manual leaves out

They still hold. `git show 259f246a:docs/operations.md`, and likewise for the other pages, has the full earlier text.

| Subject | Case |
|---|---|
| Rollbacks | One is noticed if the copy precedes the replica's last start, or if a member that is reachable within 1.5 s of its next start has a later batch or watermark of it. A graceful restart while the third failure group is down counts as no start until that has returned. |
| Removals | The first of two lost disks is missed only if no remaining disk has seen its log. A disk that is lost during the checks raises `logs_lost`. An added replica counts toward the majority once it runs, and a removed one as failed until the others have checkpointed. |
| Truncation | It also waits while the running peers of a restarted replica have exactly half of the votes and there is no [tie loser](tie-loser.md) yet: about 3 s, or 12 s for one failed voter. |
| Key comparisons | They skip the catalog and a moving keyspace. |
| Writers | A writer of another region can get `EXPIRED` for its first increment to a home region if it is older than a forgotten one. So can a writer of a cut-off pair after over 64 streams have closed. |
| Races | A replica that is behind a token does not wait for an unreachable region, or twice for the same updates. One that has only the proposal of a race refuses the updates of a session that knows the race. Finishers are also refused in a new region that has not reached the others, and while a later trigger is evaluated on existing keys. |
| Groups without backfill | During the hold after a restore, a group of an `outcome` trigger becomes active only once the closed keys are final. |
| Moves | Also refused: before `accept-loss`; a source that is sealed, retiring or has an inactive group; a destination that was used before or is no longer sealable; a name that makes a key exceed 1 KiB. If the destination's home region is lost, cancel the move. |
| Eviction | A period lasts 30 s, and 1 s more for each million keys. Values over 1 MiB leave only above the threshold. Closed counters leave once final. Loaded keys may take 22% of the limit, and a request that needs more gets `LAGGING`. Eviction waits during a state delta, up to 88% of the limit. |
| Memory budgets | Of the machine's memory: the inbox and waiting queries 1/16 each, unanswered updates and queries 1/32 each, each region's cache and the update queue 1/64 each. During a region's outage, up to a quarter of the store's size stays resident for the repair. |
| Tallies of 0.1.0 | One that this release sealed has no event IDs, so `CONTAINS` gets `ERR`. |
| Backups in S3 | Of two simultaneous backups to one key, either may remain. |
| Imports | A repeated header is skipped, except in a file of one column. A missing last line end only warns if the complete file would repair every key. Rows with `ruling` seal their rounds. |
| Connectors | A source has at most 65,536 unfinished messages, or 16 MiB from Kafka. Those of a killed instance wait for 10 to 12 s. A NATS consumer that limits deliveries is refused. |
