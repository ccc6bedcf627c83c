# A schema of over 1 MiB stopped connectors and imports

**Found by** an independent tester (a model).

**Symptom.** After several valid files, `schema show`, every import and every new connector failed.

**Cause.** Readers of the cluster's schema applied the size limit of one file to the sum of all files.

**Fix.** `parse_formatted` and `plan_genesis` have no size limit. A file that is applied still has one.

**Tests.** `schema/large_schema_stops_connectors_and_imports`,
`formatted_schema_is_readable_beyond_the_limits_of_a_file_and_a_type`.
