# An import takes the placeholder of another template language for literal text

**Found by** an independent tester (a model).

**Symptom.** `--template 'key=wins:${winner}'` wrote the key `wins:$ada`. With `--ignore-others`, `key=best:{{winner}}` merged all players
into one key, and `event_id={round}-{{match}}` merged the wins of a round. Each import exited with 0.

**Cause.** `parse_template_assignment` in `crates/latchdb/src/import/mapping.rs` calls `parse_template` directly. The check that rejects these
forms is only in `parse_checked_template` in `crates/connect/src/config.rs`.

**Fix.** The rules are in `latchdb-template`, for both programs. A constant hash tag that names a column of the file is rejected too.

**Cost.** A template can have no literal `${` and, outside that hash tag, no literal text in braces.

**Tests.** `import/import_accepts_foreign_placeholder`.
