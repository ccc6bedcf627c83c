# A home region that was catching up expired a valid writer

**Found by** an independent tester (a model).

**Symptom.** After a cut, the increments of a new writer got the permanent `EXPIRED`, and seconds later `OK`.

**Cause.** The forwarded increment overtook the registration of its writer. The home region waited 1.75 s, and then took the
writer for an invented one.

**Fix.** Only the writer's own region judges that. An origin there sends the increment of an unknown writer to its issuer, as for
any counter, before the home region sees it. The home region replies `REFUSED` for a writer of another region that it does not
know.

Sending the forwarder's whole frontier instead would have made every sealable update of such a request wait for the backlog.

**Cost.** An invented or forgotten writer that was used outside its own region got `REFUSED`, until a [later fix](unknown_writer_is_refused_in_other_region.md).

**Tests.** `counters/new_writer_expired_after_heal` and `increment_of_an_unknown_writer_goes_to_its_issuer_before_the_home_region`.
