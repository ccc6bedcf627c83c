# A state delta of large values was downloaded again and again

**Found by** an independent tester (a model).

**Symptom.** After a plain heal with default settings, a region downloaded 4.5 GiB for 1.2 GiB of changes, and was unfinished after 75 s.

**Cause.** The window counted groups, whatever their size, and unreachable owners too. The transport kept counting written frames until
the last of a whole queue was written, so it dropped groups. The source discarded groups by the highest request, sent or not, and did
not answer for a discarded one. The receiver repeated a request only when the whole download had stalled.

**Fix.** The transport releases its budget after each write of 1 MiB. A receiver requests only within a range after its oldest missing group,
which follows from the largest group, the reachable owners and half its buffer. Each share has its own stall timer. The source keeps
its buffer around the first group that it has not sent. It answers `Discarded` for an older one (version 5), and the receiver then tries
the other owners' caches. Each failed download halves the range, in case the source's buffer is smaller than the receiver's.

**Cost.** A download has at most half of `inbox_bytes` of one share in flight. A receiver that trails the fastest of its region by more than the
owners' caches hold downloads that share again, alone. Waiting for it would make the whole region as slow as it is.

**Tests.** `repair/state_delta_livelock` (450 MiB for 450) and `queue_accepts_messages_in_place_of_those_that_are_written`.
