# An import at a replica with an outdated schema delivers the events that it should acknowledge

**Found by** an independent tester (a model).

**Symptom.** A trigger was added while a region of a cluster with spanning members, or a minority of a region, was cut off. An import
with `--acknowledge-events` on that side then exited with 0. After the heal, the payer received the events of all 100 imported players.

**Cause.** `run_command` in `crates/latchdb/src/import/mod.rs` only requires `is_serving` before it reads the schema, and a cut-off replica
serves. `acknowledge_baseline` in `crates/store/src/validation/acknowledgements.rs` covers only the groups in the origin's catalog. Neither
confirms that catalog, as `ShardSchema::fetch_confirmed` does.

A group that was added during an import had the same effect on the later rows.

**Fix.** `GetConfirmedSchema` waits until the replica has every final change, and the import asks each shard for it. So do the checks of
`schema apply` after a restore, of `schema retire` and of `--shard`. Each request of the import then names the number of groups that it knows.
Its origin rejects it if one of its keyspaces has a later group, and refuses it while the origin has fewer groups. A check by the command itself between
two requests would miss the one in flight.

**Cost.** An import fails at a replica that is cut off from the catalog, and while a schema change is undecided. `ConnectionSchema` has a new
field in wire version 7. Before that is active, a forwarded request is not checked for later groups, and a replica of release 0.4.0 confirms nothing.

**Tests.** `import/import_with_stale_schema_pays_again`, `import/import_misses_group_added_meanwhile`.

The first script once failed in its setup: `schema apply` stayed undecided on the majority's side. It had cut off both replicas at once, and if they hold one stream, seals wait for them by design.
That cause was inferred from the error. The script now cuts them off one at a time, like the other scripts with a minority.
