# A region that had forgotten streams during a cut got the whole store

**Found by** an independent tester (a model).

**Symptom.** 100 MiB crossed for 0.2 MiB of changes.

**Cause.** The frontier of a request omits forgotten streams, so it dominated no sample of the source that names one.

**Fix.** A request carries the ranges of its sender's forgotten streams (version 5). Its addressee adds its own positions of those streams to the
frontier. The receiver still checks every base against its own table.

**Cost.** A new message, `RequestWithForgottenStreams`.

**Tests.** `repair/forgotten_streams_ship_full_state` (0.1 MiB).
