# Once a large region had lost its initial members, `check-restart` never passed in another

- **Found** by an independent tester (a model).
- **Symptom:** after three ordinary removals, replicas of another region kept the alarm `single_copy`, and wrote one checkpoint after another.
- **Cause:** they stored the region's entries until a contact with its own stream reported two copies, and all of their contacts were learners.
- **Fix:** [the audit of a fixed frontier](declaration_hangs_without_initial_members.md), which one checkpoint satisfies.
- **Test:** the script of this name.
