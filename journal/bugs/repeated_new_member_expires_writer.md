# Repeated increments of one new member get `EXPIRED` in a race on a member count (open)

**Found by** an independent tester (a model).

**Symptom.** 805 of 10,001 first attempts of one HTTP request get `EXPIRED`, although no key finishes.

**Cause.** The fix of [map_finisher_is_overtaken_in_pipeline](map_finisher_is_overtaken_in_pipeline.md) counts them as several
members, so they are blocked as in [blocked_race_finishers_expire](blocked_race_finishers_expire.md). That fix stays, because
without it the wrong keys win.

**Fix.** None has been tried. It could count distinct members.

**Tests.** `promise/repeated_new_member_expires_writer`, which is expected to fail.
