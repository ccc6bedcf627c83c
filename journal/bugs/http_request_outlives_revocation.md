# An HTTP request outlives the revocation of its token

**Found by** an independent tester (a model).

**Symptom.** A request whose headers arrived before a revocation ran with a body that was sent 20 s after it, and retired a
keyspace.

**Cause.** The token was checked when the headers arrived.

**Fix.** `Gateway` takes the client's identity, and looks its rights up again when it submits a request, if the tokens were
reloaded.

**Tests.** `security/http_request_outlives_revocation`.
