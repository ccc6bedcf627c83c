# A library's retry let a Seal overtake an update of its key (K48)

**Found by** the project itself, as known issue K48. An independent tester (a model) wrote its script.

**Symptom.** `submit_updates([Increment, Seal])` failed over to another region. The unknown increment had to stay in its region,
and the key became final without it.

**Cause.** Both libraries retried each update by itself.

**Fix.** A `Seal` is held until the earlier updates of its key in that call are acknowledged or have a permanent error. If they
are not by the timeout, it is refused without having been sent. A later update of the key is sent only behind the `Seal` in one
request, which repeats it if necessary, because another replica may not have applied it.

The fills of one key share each request, so they need no round trip each. The Python client also holds a `Fill`
for those in an earlier request of a large call.

**Cost.** One more round trip for a call that has a `Seal` after another update of its key.

**Tests.** `clients/python_retry_lets_seal_overtake`, clients/python/tests/test_update_order.py, and in Rust
`seal_is_not_sent_while_an_earlier_update_of_its_key_is_unknown` and `retry_of_an_update_after_a_seal_repeats_the_seal`.
