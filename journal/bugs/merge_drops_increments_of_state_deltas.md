# A merge dropped increments that a minority had received by state deltas

- **Found** by an independent tester (a model).
- **Symptom:** two survivors of four lost disks had answered yes for 5 and for 3. The merged counter was 5.
- **Cause:** a counter has one sum for each region, so two sides are joined exactly only from batches. A state delta brings none.
- **Fix:** a replica that reaches at most half of its region replays that region whatever the backlog, and logs the batches. It takes a state delta
  only if no peer has them any more.
- **Cost:** such a replica catches up more slowly.
- **Limit:** survivors in other regions whose caches have lost the batches still keep only the greater sum. That needs one sum for each stream, which
  changes every format, and was not built.
- **Test:** the script of this name.
