# The recorded histories of release 0.4.0

An independent tester (a model) ran `tests/promise_check` on one machine, whose load average was mostly 70 to 200 on 32 cores.

## The last histories

They ran on `8f6588f0`, built without LTO, through RESP, HTTP and both libraries, with `--duration-s 70`. Together they have 280,119 requests.

| Seed | Cluster | Faults and operations besides `schema` and `export` | Requests | Violations |
|---|---|---|---|---|
| 201 | 2 regions, `cold,tiny` | The default faults, and bulk load | 69,570 | None |
| 205 | 2 regions, TLS | The default faults, `members` | 7,499 | None |
| 202 | 3 regions, spanning, TLS | `outage`, a restore | 32,302 | None |
| 206 | 4 regions, spanning, `cold` | `outage`, `destroy` | 28,962 | 10 of G18: [a misleading error text](bugs/lagging_replica_ends_usable_session.md) |
| 203 | 2 regions, 1 to 3 shards, `cold,small` | The default faults, two divisions | 50,632 | None |
| 207 | 1 region, 3 shards, TLS | `shard` | 16,984 | None |
| 204 | 3 regions, 2 shards, spanning | `outage` | 69,778 | None |
| 208 | 3 regions, 2 shards, spanning, TLS, `cold,tiny` | `outage`, `kill`, `disk`, a restore | 4,392 | 1 of Q1: a reply after 5.5 s, on the overloaded machine |

Two more ran on `0f0e629e`, with concurrent schema changes and crashes: seed 211 with TLS, and seed 212 with shards and spanning members.
Their 70,181 requests had no violation. Nor had the 89,851 of seeds 221 and 222 on `1c60351e`, in the same two forms, with partitions.

## Earlier histories

25 histories with 1,979,162 requests ran from `b1758c47` to `7caa820c`. They included shards with member and region changes, spanning members with
restores, a region of 70, and the upgrade from 0.3.0. None lost data or gave a wrong answer, and 18 had no violation.

| Seed | Violations | Cause |
|---|---|---|
| 101, 112 | 1 of D2, 1 of Q35 | Two known bugs, since fixed: [the partial cut](bugs/partial_cut_refuses_new_writers.md) and [the `SEAL`](bugs/seal_passes_unknown_update_in_sealed_keyspace.md) |
| 109 | 1 of Q25 | [A new bug](bugs/python_client_starts_while_shard_fails.md), since fixed |
| 107 | 8 of G18, 1 of Q35 | The rules were stricter than the manual. Both have an exemption now, which another tester reviewed. |
| 105, 107, 110 | 3 of D5, 23 of Q1 | Late replies, probably from the machine's load. A history with only cuts had none on idle cores. |
| 152 | 10 of Q23 | TLS handshakes of the Rust driver timed out. It keeps a client for every address list, so a repetition reached 4,000 sockets on one thread. |

## What held in other checks

- A move on two shards was interrupted at each of its three phases, by a crash with empty disks or by a restore, and then repeated or cancelled.
  All 12 cases kept their event IDs, acknowledgements and final keys.
- Increments were retried after the restore of spanning keyspaces into other regions. Each counted once.
- `latchdb-connect` paid from NATS to a webhook with verdicts, on two shards through 14 faults. Three runs of about 4,600 prizes missed none, and paid none that was not due.
- The blocking Python client counted 20,031 increments exactly, and its consumers got all 1,764 events, through 14 faults and 8 moves on two shards.

## Reviewed changes to tests

| Change | Verdict |
|---|---|
| The inputs of the pacer's test | They moved with the two constants, and expect the same rates. |
| The test and the assertion of `install_in_parallel` | The test is stricter. The assertion admits triggers, which `attach_keyspace` evaluates afterwards. No test gives the worker a round or a race. |
| The rules for shards in `tests/promise_check` | Stricter for each shard's feed. No history now reads all shards through one consumer of a library. |
| Two crash scripts that are listed as limits | The [argument](bugs/restart_with_replica_down_fills_log.md) holds, since the fault model allows an old disk. |
