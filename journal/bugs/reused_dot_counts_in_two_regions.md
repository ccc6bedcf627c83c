# Reused dot counts in two regions (open)

**Found by** the project's own review, as K51.

**Symptom.** Two different increments under one dot both get `OK`, and both count.

**Cause.** `check_home_region` forwards the increment before its dot is validated, and the home region looks the dot up only under
its own alias of the writer.

**Fix.** None has been tried.

**Tests.** `promise/reused_dot_counts_in_two_regions`, which is expected to fail.
