# Final pages fail on nested map (partly fixed)

**Found by** an independent tester (a model).

**Symptom.** The pages of `FINAL` did not give a record that has a map of over 16,384 members.

**Cause.** `build_page` cannot divide an entry, and replied `ERR` for one beyond `MAX_NESTED_MEMBERS`.

**Fix.** Such an entry gets a page of its own, with the limits of any page: 100,000 members and 5 MiB. Beyond those, the `ERR`
remains, and names the `AT` option that reads the entry. Continuing inside an entry was rejected: its name would then occur on
several pages, and a reader that merges pages into a dictionary, as the Python client of 0.2.0 does, would keep only the last
part. That turns an error into a wrong value.

**Cost.** The nested members of such a page are sorted in one step of the engine.

**Tests.** `queries/final_pages_fail_on_nested_map`; `queries/final_pages_fail_on_huge_nested_map` is expected to fail.
