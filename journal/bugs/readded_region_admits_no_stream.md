# The origins of a rebuilt region could not admit each other

- **Found by** an independent tester (a model).
- **Symptom:** a region was removed and added again. Without another reachable region, a restarted replica stayed `not_admitted`, and
  refused sealable updates and catalog changes.
- **Cause:** `OwnStream::admit_stream` judged every stream of its own region in `Scope::Regional`, in which no stream of a once destroyed
  region counts. `request_admission` already asked for `Scope::Global` there.
- **Fix:** it uses `Scope::Global` if the regional watermark is infinite.
- **Cost:** none.
- **Tests:** `tests/faults/membership/readded_region_admits_no_stream.py`, and `origins_of_a_rebuilt_region_admit_each_other` in
  `tools/simulator/src/scripted/member_changes.rs`.
