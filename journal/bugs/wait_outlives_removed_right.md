# A waiting query outlives its token's right

**Found by** an independent tester (a model).

**Symptom.** After `read` was removed from a token's entry, its waiting `FINAL` returned a value that was written after the
reload.

**Cause.** A response was only checked for the deletion of the whole entry.

**Fix.** If the tokens were reloaded since its submission, each query is authorized again when it is answered.

**Cost.** With a tokens file, each unanswered query request keeps a reference to its queries and its identity.

**Tests.** `security/wait_outlives_removed_right`.
