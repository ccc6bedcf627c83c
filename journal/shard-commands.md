# One command line for several shards

## Problem

Each shard is a cluster with its own catalog, and an operator should see one cluster. Sending a request to every shard is enough for idempotent
requests that cannot be rejected. It is not enough where one shard can make an irreversible change that another refuses.

## Schema changes

| Hazard of a plain fan-out | Rule |
|---|---|
| Two operators, or an interrupted command and an edited file, give one name two types. Neither can be undone. | Shard 0 gets each addition first, and the others only after it has succeeded. |
| One shard retires a keyspace, while another keeps it for its unacknowledged events. | No shard gets the request while any is down or reports a backlog. |
| One shard finishes a move that another refuses for one of its keys. | Every shard [stops the updates and checks its keys](bugs/late_key_splits_move.md) before any copies them. |
| `cancel-move` reopens the source on the slow shards only. | Shard 0 finishes a move before the others copy, and gets a cancellation first. |

| Option for the order | Verdict |
|---|---|
| Two-phase commit of every change | Not built. It needs a prepared state in each catalog and a rule for a lost coordinator. |
| The first *reachable* shard goes first | Written first, and wrong. A definition that reached only shard 0 is invisible while that is down, so shard 1 accepts a rival. |
| Shard 0 always goes first | Chosen. It adds no protocol. Nothing can be added while shard 0 is down, and a move takes twice as long. |

The check of a retirement precedes it. An event that fires in between leaves the keyspace retired on some shards only. No event is lost, and a
repetition ends that state.

## Backups

| Option | Verdict |
|---|---|
| One file for each shard | Pipes and S3 keys would need a naming scheme, and a forgotten file is noticed only at the restore. |
| One file, one shard after another | The time is the sum over all shards. |
| One file with interleaved chunks | Chosen. A restore reads the file once for its checksums anyway, and notes each shard's offsets then. |

The first design listed the missing shards in the file's first chunk. That needs every shard's answer before any is read, and a replica cancels a
snapshot that is not read for 10 s. Each shard now ends with a marker instead. A missing shard is never restored as an empty one, which would forget
its acknowledgements: it comes from `--fallback-backup`.

## Dividing a backup

| State | Goes to | Why |
|---|---|---|
| Values, acknowledgements, marks of inactive groups, rulings | The shard of the key | A backup has cold keys as ordinary records. |
| The event seed and the catalog | Every shard | Event IDs and tally hashes depend on the seed, and those of a moved keyspace on its first name. |
| Writers | Every shard | A retried increment has its old key, so it reaches a shard that knows its dot. |
| The claims of a race without `hash_tag` | Every shard | A shard without them would give out every position again. |

A race with free positions is refused, unless its keyspace is sealed and every finisher has its position. Without that exception, a race with fewer
entrants than positions could only be retired. An unfinished move is refused, because its copy would change the slot of each key without a tag.

## The load generator

Routing through the client library would time a request as slow as its slowest shard. The generator instead has one lane for each replica
index, and divides each interval's updates among the shards. A replica gets as many requests as before.

| ns for each update, `generator_cost`, three runs on a shared machine | |
|---|---|
| The schedule alone | 64, 65, 64 |
| With the CRC of each formatted key, 16 shards | 143, 148, 145 |
| With two table lookups, since a CRC is linear | 94, 91, 111 |
| The model of all updates, which every generator computes | 78, 79, 81 |

The guess for the CRC was 50 ns, and it took 80, all on the thread that paces a lane. One thread can model 12 million updates a second, so the model
now has one for every 6 million.

## Measurements

These are single runs. `measure_shards.py` had idle cores, one for each replica, a million keys for each shard, trials of 5 s, and a resolution of 10%.

| Million updates a second | 1 shard | 2 shards | Ratio |
|---|---|---|---|
| The default mix | 2.48 | 3.55 | 1.43 |
| Without the leaderboard, which is one key | 2.32 | 4.26 | 1.84 |

The generator took about 0.9 cores for each million updates a second, with its final audit, and no function had over 7% of that. Its eight cores on a
32-core machine may therefore limit four shards with two cores a replica.

On shared cores, two shards with 6 million keys took 1.2 s to back up, 6.8 s to export, and 7.7 s to restore as four shards of three replicas. A backup of
212 keys took 0.08 s. An import of a million rows into four shards took 4.2 s.
