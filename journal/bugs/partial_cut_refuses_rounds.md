# A partial cut made one region refuse rounds

- **Found** by an independent tester (a model).
- **Cause:** a spanning origin gets the ordinary batches of the far region late. Its stream was admitted only with the global watermark, which
  its keyspaces do not need.
- **Fix:** a local spanning stream is admitted by its regional watermark alone.
- **Tests:** the simulator's `every_site_seals_while_two_do_not_reach_each_other`, and the unit test `only_a_spanning_stream_is_admitted_by_its_regional_watermark_alone`, which detects the mutation `spanning_admission_needs_global_watermark`.
  The script of this name failed in 7 of 8 runs before the fix, and has held in two runs of ten cuts since. The rule has no model.
