# A long type expression made the schema unreadable

**Found by** an independent tester (a model).

**Symptom.** After a valid type of 4,039 bytes, `schema show` and every import failed.

**Cause.** The formatted type has spaces, which took it beyond the limit of 4,096 bytes.

**Fix.** Such a type is formatted without spaces. The limit is unchanged, so all releases still accept the same catalog entries,
and the output can be applied again.

**Tests.** `schema/long_type_stops_schema_readers`, `formatted_schema_is_readable_beyond_the_limits_of_a_file_and_a_type`.
