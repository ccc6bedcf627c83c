# Both libraries sent a `SEAL` after an increment of its key had got `EXPIRED`

- **Found by** the project itself, by reading.
- **Symptom:** in a batch of an increment and a `SEAL`, the increment got `UNKNOWN` and then `EXPIRED`. The `SEAL` was acknowledged, although the final value could lack the increment.
- **Cause:** the libraries held a `SEAL` only behind transient errors. [The replica's rule](pipelined_seal_omits_expired_increment.md) does not help, because they send it in a later request.
- **Fix:** `EXPIRED` holds it too, so it is refused with `earlier_update`. A review then showed the same for any other permanent error after `UNKNOWN`, so every unknown outcome holds it, unless the key is sealed already.
- **Tests:** `seal_is_not_sent_after_an_unknown_update_has_failed_permanently`, in both libraries.
