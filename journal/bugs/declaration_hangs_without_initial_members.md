# `declare-destroyed` never succeeded if the survivor was no initial member

- **Found** by an independent tester (a model).
- **Symptom:** after the loss of two failure groups, the command kept replying `UNKNOWN`, and the other region had the alarm `single_copy`.
- **Cause:** a region without its initial members may have been rebuilt, so the other regions store its entries until it reports two copies, which one failure
  group never does. They audited its newest frontier, which no checkpoint covers while it commits.
- **Fix:** they must store only the entries of its removed origins, and audit the frontier that they had when those last changed.
- **Test:** the script of this name.
