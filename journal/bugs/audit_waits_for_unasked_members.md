# An audit waited for members that it had never asked

- **Found by** a preload of a region of 200, whose repeated increments timed out.
- **Symptom:** audits took up to 106 s.
- **Cause:** an audit sent its queries once, but waited for every member that was live later, or still had a lease. Overload scaled its timeout, and the wait for the next audit too.
- **Fix:** it repeats its queries after 0.5 s, and a requested audit ends once the reports of a majority prove two copies.
- **Tests:** `repeated_increment_does_not_wait_for_the_lease_of_a_failed_learner`.
