# A partial cut makes one region refuse rounds (fix not confirmed)

- **Found** by an independent tester (a model).
- **Cause:** a spanning origin gets the ordinary batches of the far region late. Its stream was admitted only with the global watermark, which
  its keyspaces do not need.
- **Change:** a local spanning stream is admitted by its regional watermark alone.
- **Tests:** the simulator's `every_site_seals_while_two_do_not_reach_each_other` failed before the change, and passes. The script of this name held
  in one run of ten cuts. It fails only sometimes, so it remains an expected failure. The rule has no model and no mutation yet.
