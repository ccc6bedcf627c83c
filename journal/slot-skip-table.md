# Finding a slot in a packed round

**Problem.** With mostly rounds, the scans of `join_candidate` and `find_value` took 24% and 10% of the engine thread. A packed array is its
own encoding, so each step decodes three varints that depend on the previous one.

**Decision.** An array that is filled slot by slot keeps eight offsets in its spare capacity. No format changes, and a frozen array has none.

`cargo run --release -p latchdb-lattice --example measure_fills` times a lookup and a fill in the cache. The table has the median and the
worst of six alternating runs on a busy machine, in ns.

| Skip table | 4 slots | 16 slots | 64 slots |
|---|---|---|---|
| None | 103, 151 | 107, 204 | 195, 384 |
| From 12 candidates | 99, 216 | 107, 207 | 109, 135 |
| **From 20 (chosen)** | 101, 153 | 110, 193 | 113, 261 |

The two thresholds are equal within the noise, and the higher one adds no memory to small arrays. The gain for a whole replica is not measured.
A bitmap of filled slots was not built: it would speed up only the lookup, and not the insertion.

With only tallies, the profile is flatter: `join_cell_records` has 20%, `prepare_updates` 14%, and bucket reads and prefetches 13%. At the peak's mix,
wake-ups lead with 20%. All three profiles had 300,000 keys and 1 million updates/s.
