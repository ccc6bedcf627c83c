# With shards, a library forgets a region once its listed replica is removed

**Found by** an independent tester (a model).

**Symptom.** A Rust and a Python client had one address in eu and one in us. The replica of us was removed. When eu failed later, their
updates were refused, although us had seven replicas. The Python client failed over at first, and lost us with its next listing. The manual
asks to update the addresses after a change of members, but both libraries otherwise follow replacements.

**Cause.** `Discovery::select_addresses` in `crates/client/src/shards/discovery.rs`, and `ShardTable._build_router` in the Python library,
derive the regions from the current listing each time. An address whose replica is no longer listed contributes no region.

**Fix.** Both libraries keep the last known region of each of the caller's addresses. There is no cost. A client that starts after the
removal still cannot know that region.

**Test.** `shards/library_forgets_region_of_removed_replica`.
