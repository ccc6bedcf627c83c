# A replica fetched lost batches forever

- **Found by** the simulator, as seed 43017187 at `f2ecfb13` (`still_repairing`).
- **Symptom:** after two lost disks, one replica reported a repair without end, and asked the two wiped holders for a stream that no member had.
- **Cause:** a peer that had those batches only in memory reported them as evicted, advertised them once more, and lost power. A gap ends only once no supplier
  is left, only its reply removes a supplier, and a peer with an eviction was not asked again.
- **Fix:** such a supplier is asked again once no peer has advertised the entries for 3 s.
- **Tests:** `supplier_that_has_reported_an_eviction_is_asked_again_once_its_advertisements_end`.
