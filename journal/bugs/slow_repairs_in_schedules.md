# Four schedules missed the 10 s limit of a repair (open)

**Found by** the simulator, in 30,927 schedules from seed 20,000,000 at `d0034f9`. Each seed replays at that commit. No fix has been tried, and none has a script.

| Seed | Check | What its trace shows |
|---|---|---|
| 20011448 | `not_converged` | With caches of 211 bytes, a downloaded state delta was installed exactly 5 s after its last chunk, which is the `FETCH_TIMEOUT` of `InstallGate`. Its receivers were still fetching entries that their peers no longer had when the limit ended. |
| 20022811 | `not_converged` | With an inbox of 3,699 bytes, two shares of a state delta were assigned to each replica of the other region in turn. None scanned them within `RESPONSE_TIMEOUT`, so the download was abandoned only after about 5 s. Why they did not start is unknown. |
| 20006941 | `still_repairing` | After two lost disks, no replica had the first batch of a stream. Two replicas of another region repeated their fetch every 0.4 s until the end, at a peer that neither answered nor fetched. Only an empty reply removes a supplier, so the gap never expired. The peer's silence is not explained. |
| 20010471 | `not_repaired` | After two failure groups were declared destroyed and replaced, `check-restart` still failed at one replacement with "a stream shared with n2 could not be closed or replaced". Every replica reported two copies. That stream is not identified. |
