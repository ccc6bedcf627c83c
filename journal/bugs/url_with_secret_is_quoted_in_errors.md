# Errors quoted a URL with its secret

**Found by** an independent tester (a model).

**Symptom.** A Redis URL as an address, or a PostgreSQL URL in the wrong form, appeared in the error with its token or password.

**Cause.** The errors of both libraries, of serde and of the PostgreSQL parser repeat their input.

**Fix.** Both libraries reject an address with `@` without quoting it. The connector removes the string from a type error, omits
the cause of an invalid `postgres.url`, and redacts access tokens from its last error. It also gives the NATS library its
addresses without credentials, since that logs them.

**Tests.** `security/url_with_secret_is_quoted_in_errors`, `test_invalid_file_is_rejected_with_its_cause`.
