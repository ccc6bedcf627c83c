# A reused dot counted in two regions (K51)

**Found by** the project's own review.

**Symptom.** Two different increments under one dot both got `OK`, and both counted.

**Cause.** `check_home_region` forwarded the increment before its dot was validated, and the home region looked the dot up only under
its own alias of the writer.

**Fix.** The owner rejects a dot that the table of another region has. A replica that forwards an increment rejects it if its own region has
the dot with another fingerprint, since the home region may not have applied that yet.

`ERR` tells the client to send the increment again under a new number, so a false one would count it twice. A [compacted
window](gapless_writer_gets_expired.md) also has the dots of other regions. Hence only the owner, which knows that the increment has not
counted, trusts another table, and the forwarder trusts only a fingerprint.

**Cost.** For each run of dots, the origin makes one more lookup in each region that has aliases.

**Open.** A reuse [before the first increment is applied](concurrently_reused_dot_counts_in_two_regions.md).

**Tests.** `counters/reused_dot_counts_in_two_regions`, `dot_that_one_region_has_logged_is_rejected_for_the_keyspaces_of_another`.
