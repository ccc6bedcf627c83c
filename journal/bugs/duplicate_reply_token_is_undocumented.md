# The manual dropped the token of DUPLICATE

**Found by** an independent tester (a model).

**Symptom.** A stock client that treated `DUPLICATE` as `OK`, and kept its token as the manual said, did not read its own
increment in another region.

**Cause.** The server ends `DUPLICATE` with a token, but the table of docs/commands.md, the `BATCH` format and the conformance
driver omitted that code. Both libraries were correct.

**Fix.** All three name it.

**Cost.** None.

**Tests.** `sessions/duplicate_reply_token_is_undocumented`, which follows the table.
