# In a partial cut of a region, each catalog version took 2 to 4 s

**Found by** CI: `seal_finishes_while_an_unreachable_pair_reports_through_another_region` missed its deadline. Commit 847ae2e2 was as slow with other seeds.

**Cause.** Two parts of a region that reach only another region get each other's entries by fetching them from there. Each such fetch first waited `RELAY_TIMEOUT`, 1 s,
for a relay, which a stream of the replica's own region does not have. Finality needs several of those fetches in turn.

**Fix.** A replica fetches from another region at once if the stream's origin is in its own region and unreachable. It still asks a supplier of its own region first.

**Measurement.** In ten simulated clusters, `schema seal` took 6.1 to 12.5 s before, and 2.6 to 5.5 s afterwards.

**Cost.** Several replicas can fetch the same entries across regions, as they did after that second. It was not measured.

**Test.** That test now requires 8 s, and has the mutation `fetch_across_partial_cut_waits_for_relay`.
