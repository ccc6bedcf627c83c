# `EXPLAIN` accepted a key beyond the limit

**Found by** an independent tester (a model).

**Symptom.** It called a key of 1 MiB pending.

**Cause.** Admin requests did not check the length of a key.

**Fix.** `EXPLAIN`, in every interface, and `WRITER key` check it.

**Tests.** `limits/explain_accepts_oversized_key`.
