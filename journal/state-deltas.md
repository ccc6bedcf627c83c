# State deltas

**Problem.** A replica that has missed minutes of updates must catch up at the cost of the keys changed. Counter columns
are not a lattice between arbitrary states, so they can be taken only from a snapshot that dominates.

**Download first, or install while downloading.** Installing as chunks arrive would save the shorter of the two phases,
2 to 8 s. But once one column is raised without its dots, the region cannot resume replay: if the source dies, the
receiver needs a new source that dominates the dead one, which may not exist. I chose to download everything first. Not
built the other way.

**Replay or delta.** Replay costs 10 bytes and one join per update; a delta costs a scan at the source, and about 12 bytes
and one join per changed key. The switch is at 64 MiB per region, 16 s of one region at peak. It follows from that
arithmetic and was not swept. With 1 million keys it was too high: on 15 machines a cut of 90 s was still replayed, in
9.6 s, because each of four regions stayed below it. The regions now share a budget of 12 bytes for each key, and at least
64 MiB. That leaves the threshold unchanged at 30 million keys, and in a single region.

**Compression.** Chunks use LZ4. Batches use none: front-coded names and dot runs already give 9.3 bytes an update, and
the CPU of the slowest machines is the bottleneck.

**Measurements.** 200 machines, 30 million keys, one region cut off for 60 s at 2 million updates/s. One run each.

| Version | Snapshots taken | Last replica current after |
|---|---|---|
| First | 31 | 32 s |
| The request lists retired streams; sources yield to their joins; ticks adapt | 80 | 46 s |
| A remote snapshot is shared for 10 s, and its base is 2 s older | 35 | 30 s; about 180 replicas after 10 s |

- In the first run, the cut-off region sent *every* key. It had not seen the others retire some closed streams, so it took
  their absence from the request as ignorance of them, and fell back to a base from before they were opened.
- I expected the fix to halve the time. It got worse. Replicas notice a heal over 3 to 4 s, and were cut at slightly
  different frontiers, so they could not share a snapshot. Each source ran three scans at once and declined the rest.
- With sharing fixed, half of the cut-off region took a second delta of the same size. Each lacked a second of batches
  after the snapshot, asked its peers, and they had skipped those batches too. That looked like an eviction.
  Since `060a433`, evictions outside a stream's region count only after 1.5 s. Its gain at 200 machines is not measured.
- An empty replica once chose a source in another region, 65 ms after it started and before its peers had answered, and
  needed 43 s to download from a source that I had throttled whenever it had any batch to apply.
