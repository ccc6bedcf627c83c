# Final pages fail on nested map (open)

**Found by** an independent tester (a model).

**Symptom.** The pages of `FINAL` do not give a record that has a map of over 16,384 members.

**Cause.** `build_page` in crates/store/src/query/final_value.rs cannot divide an entry, and replies `ERR` for one beyond
`MAX_NESTED_MEMBERS`.

**Fix.** None has been tried.

**Tests.** `promise/final_pages_fail_on_nested_map`, which is expected to fail.
