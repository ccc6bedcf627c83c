# One bad sector prevented every start

- **Found by** an independent tester (a model).
- **Symptom:** with an unreadable sector in a log segment, or in the label of a cold file, each start failed with EIO.
- **Cause:** `Log::open` returned the error of `read_all`, and `check_labels` tolerated an error only for the checkpoint.
- **Fix:** a segment with a permanent read error is read in pages, and its unreadable pages count as corrupt. The original is hard-linked into
  quarantine before the intact records replace it. Any file with an unreadable label is quarantined.
- **Cost:** each unreadable page delays the start by 4 s. After eight, the remainder of the segment counts as unreadable.
- **Tests:** `disks/unreadable_sector_prevents_start`, `quarantines_a_segment_with_an_unreadable_page_and_keeps_its_other_records`.
