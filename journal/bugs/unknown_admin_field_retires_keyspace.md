# An admin request ignored unknown fields, such as `is_dry_run`

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** `AdminRequest` lacked `deny_unknown_fields`.

**Fix.** It has that attribute.

**Limit.** serde does not apply it to requests without any field. Of those, `accept_loss` is irreversible, and a shard rejects it without `InShard`.

**Test.** `clients/unknown_admin_field_retires_keyspace`.
