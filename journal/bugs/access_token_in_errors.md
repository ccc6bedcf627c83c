# A misplaced access token is quoted in an error

**Found by** an independent tester (a model).

**Symptom.** A secret in `LATCHDB_TOKEN_FILE`, or in the place of a session token, appeared in the error, and so in logs.

**Cause.** Errors quote the invalid path or argument.

**Fix.** `quote_bytes` and the error for an unreadable credentials file redact the digits after `latchdb_`. The Python client does
not quote such a session token.

**Tests.** `security/access_token_in_errors`.
