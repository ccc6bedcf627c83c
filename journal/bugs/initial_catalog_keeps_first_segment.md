# The initial catalog kept the first log segment for good

**Found by** the setup of `disks/genesis_edit_deletes_checkpoints`, which waits for that segment's deletion.

**Cause.** The newest record of the catalog is never truncated, and was written again only after a later change. Since a new cluster
activates wire version 5 in its catalog, every replica had such a record in its first segment.

**Fix.** A catalog of up to 4 KiB is written again after each checkpoint. A larger one still keeps one segment until its next change.

**Cost.** One small record for each checkpoint.

**Tests.** `disks/genesis_edit_deletes_checkpoints`.
