# A source that was rebuilt during a cut shipped the whole store

**Found by** an independent tester (a model).

**Symptom.** 200 MiB crossed for 0.2 MiB of changes, although five other replicas had an exact base.

**Cause.** A rebuilt replica stamps every key at its repair. Sources and assistants were chosen by their health alone.

**Fix.** A receiver rejects an offer whose base omits over half of the entries that it has in common with the snapshot, and over 64 MiB. It then asks
another source. The shard of such an assistant goes to the source. After 2 s of rejections, any offer is accepted.

**Cost.** If no source has a better base, the delta starts 2 s later, and with fewer assistants. One window of a rejected assistant's share still crosses. A
source whose base is only minutes too old, after a restart from an old checkpoint, is still accepted in a cluster with a long history.

**Tests.** `repair/rebuilt_source_ships_full_state` (0.1 MiB).
