# An added region passed `/ready` without any state

- **Found by** an independent tester (a model).
- **Symptom:** a new region that could not reach the others passed `/ready`, and answered 0 for 100 wins.
- **Cause:** its empty replicas caught up with each other, and an impairment that all share takes none of them out.
- **Fix:** a replica is not routable until a stream of its region is counted. It can know that only from the streams of another region.
- **Left:** a client that connects directly still gets those lower bounds, which are safe.
- **Tests:** `deployment/empty_region_passes_readiness`.
