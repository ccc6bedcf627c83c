# A source cannot write the hash tag of a race

**Found by** an independent tester (a model).

**Symptom.** With shards, each key of a race needs a constant tag, as in `race:{cup}ada`. The connector rejects the template
`race:{{cup}}{winner}`, so a race can be fed only if each message has the tag as a field.

**Cause.** `parse_setting_template` in `crates/connect/src/config.rs` takes every `{{text}}` for the placeholder of another
template language, also if the template has a field elsewhere.

**Fix.** `{{text}}` is rejected only in a template without a field.

**Cost.** A template that mixes both notations by mistake, such as `quests_{day}:{{winner}}`, is accepted.

**Tests.** `connectors/source_rejects_constant_hash_tag`.
