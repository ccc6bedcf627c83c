# An import at a replica with an outdated schema delivers the events that it should acknowledge

**Found by** an independent tester (a model).

**Symptom.** A trigger was added while a region of a cluster with spanning members, or a minority of a region, was cut off. An import
with `--acknowledge-events` on that side then exited with 0. After the heal, the payer received the events of all 100 imported players.

**Cause.** `run_command` in `crates/latchdb/src/import/mod.rs` only requires `is_serving` before it reads the schema, and a cut-off replica
serves. `acknowledge_baseline` in `crates/store/src/validation/acknowledgements.rs` covers only the groups in the origin's catalog. Neither
confirms that catalog, as `ShardSchema::fetch_confirmed` does.

**Tests.** `import/import_with_stale_schema_pays_again`.
