# A start with an inactive group dropped the saved state delta of a destroyed region

**Found by** an independent tester (a model), at `e46e4921`.

**Symptom.** The group of `schema apply --no-backfill` waited for a stopped replica. Region eu had over 100 MB in each log, saved a state delta of us,
and answered yes from it. Then eu crashed, and us was destroyed. All three replicas of eu had the `remote-delta` file, and replied nil after their start.

**Cause.** Since `3ac84498`, `ReplicatedState::apply_entries` scans 256 KiB of the log in each call, and applies no entry until the scan ends.
`Replay::apply_entry` repeats that call only while the version changes, so it runs one step for each saved entry. If the base of the delta has fewer
entries than the scan has steps, they stay in the inbox. `has_base` is then never true, and `Replay::apply_files` drops the delta.

**Fix.** `Replay::apply_entry` also repeats the call while the scan runs. The only other caller outside tests is `Replica::run_turn`, which makes
one call in each turn, and assumes no progress.

**Cost.** A start with an inactive group and saved remote entries finishes the scan before it serves, as it did before `3ac84498`.

**Test.** `recovery/log_scan_drops_saved_state_delta`.
