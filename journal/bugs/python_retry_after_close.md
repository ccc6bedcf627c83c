# The retry of a closed Python client is unknown forever

**Found by** an independent tester (a model).

**Symptom.** After `close`, submitting a `retry` raises `UnknownOutcomeError` with a new `retry` at once, so the documented loop
spins.

**Cause.** `run_updates` raised the error of a closed transport only if no item could have an effect, and a `Retry` starts with
that flag.

**Fix.** It considers only the attempts of the current call.

**Tests.** `clients/python_retry_after_close`.
