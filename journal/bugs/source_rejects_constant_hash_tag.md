# A source cannot write the hash tag of a race

**Found by** an independent tester (a model).

**Symptom.** With shards, each key of a race needs a constant tag, as in `race:{cup}ada`. The connector rejects the template
`race:{{cup}}{winner}`, so a race can be fed only if each message has the tag as a field.

**Cause.** `parse_setting_template` in `crates/connect/src/config.rs` takes every `{{text}}` for the placeholder of another
template language, also if the template has a field elsewhere.

**Fix.** The first `{{text}}` in the name of a key is accepted, if that name also has a field.

**Failed attempt.** Every template with a field accepted `{{text}}`. An independent tester (a model) showed that the mistake
`event_id = "{round}-{{match}}"` then passed `--check`, and would have merged the wins of a round.

**Cost.** A key that mixes both notations by mistake, such as `quests:{day}/{{winner}}`, is accepted.

**Tests.** `connectors/source_rejects_constant_hash_tag`, `test_invalid_file_is_rejected_with_its_cause`.
