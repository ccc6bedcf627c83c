# An origin that had just been cut off or paused replied `ERR` for a new keyspace

- **Found by** a recorded history with outages, once.
- **Symptom:** a request without a session token got a permanent error for a keyspace that other regions already served. `schema apply` had not returned yet.
- **Cause:** an origin with an open stream and no proposal has the newest schema. It took its stream for open while its leases of the mirrors lasted, which
  is 1 s. With the round trips of `peak`, the mirrors closed it and decided the change in 0.92 s. A resumed process answered its first queries
  before it had checked those leases at all.
- **Wrong guess:** that any cut shows it. With the simulator's default delays, the decision took 1.5 to 1.9 s.
- **Fix:** the schema is current only while a mirror is not silent, and has answered since the last pause of over 300 ms. Otherwise the reply is `LAGGING`.
- **Limit:** this rests on timing. An exact rule would hold every rejection of a misspelled name for a round trip to a mirror. A session token is exact, and
  `schema apply` waits 2 s for every member.
- **Tests:** `site_that_has_just_been_cut_off_does_not_reject_a_new_keyspace` and `spanning_member_that_resumes_does_not_reject_a_keyspace_from_its_pause`.
