# An increment overtakes the refused `Seal` of its batch

**Found by** an independent tester (a model).

**Symptom.** Behind one broken link, `submit_updates([Seal, Increment])` succeeded, and the key was final with the increment.

**Cause.** The replica refused the `SEAL`, and then released the blocked increment, which its writer's owner accepted. The library
retried only the `Seal`.

**Fix.** If a `SEAL` or a `FILL` of a request has a transient error, the updates of its key that were blocked are refused too. The
library then retries them together, in order.

**Cost.** Such an update is refused where it could have been accepted.

**Tests.** `ordering/increment_overtakes_refused_seal`.
