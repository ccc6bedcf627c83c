# A source with a damaged cold block delayed a repair without bound

**Found by** an independent tester (a model).

**Symptom.** A repair of 1 to 2 s took up to 20 s.

**Cause.** A scan that met the block neither ended nor said so, which cost 4.5 s. The next source was drawn at random, the failed one included.

**Fix.** A source releases a share as soon as a read of its scan has failed. The shard of an assistant is assigned again. After a failed download,
its failed replicas are neither assistants nor delegates, and are sources only if no other peer is ahead. A damaged replica declines
nothing, since it may be the only source, and the delta may not need the block.

**Cost.** The first attempt can still go to the damaged replica.

**Tests.** `repair/damaged_source_delays_repair` (at most 2.5 s in 12 starts).
