# Saturated links make a region refuse nearly every update

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** Links that carry 70,000 updates in 15 s carry 400 to 8,800 (once 44,000) under a heavier load. About 20,000 get `UNKNOWN`, most get `no_mirror`,
  and one round seals instead of over 100.
- **Promise:** B10, R13, R17. The journal's note on network overload is not stale.
- **Trigger:** 24 connections with pipelines of 1 MB, and peer links of 4 MiB/s. Such links are unusual within a region. The proxy is the project's.
- **Runs:** In 8 of 8 runs, at most three rounds sealed. With `CONTROL=1`, whose smaller pipelines fill the links too, 0 of 3.
- **Cause:** By reading: probes share `Lane::Control` with batches (replication/src/message/mod.rs), of which 8 MiB may be uncommitted
  (`MAX_UNCOMMITTED_BYTES`). That is 2 s of such a link, so the peers exceed the failure timeout. Shedding watches only the joins and the queue.
- **Other places:** Spanning members mirror across regions, where slow links are likelier (not run).
- **Fix (a guess):** Give probes their own lane, and limit the uncommitted bytes by the measured commit rate.
