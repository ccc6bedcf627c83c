# The death of an assistant discarded every share

**Found by** an independent tester (a model).

**Symptom.** The replicas were equal 14.9 s after the kill, and had downloaded 639 MiB for 400.

**Cause.** Stalls were counted for the whole download, so only after the other shares had ended. The receiver then discarded those too, and
asked one source for everything.

**Fix.** A receiver assigns the shard of a failed assistant to the source, and then to each assistant in turn. All receivers derive the same ID, so
the new share crosses once. A share fails after 4 s without a group, after 2 s if its assistant is unreachable, and at once when it is released. A
new request leaves out only the replicas whose shares have failed. Release 0.2.0 accepts such an assignment too.

**Cost.** The part of the shard that had arrived is sent again, since two scans have different groups. The failure of the source before its own
share is complete still restarts the delta: its counters belong to one point in time, which every other share must dominate.

The script's excess over 400 MiB is that part, plus about 5 MiB of key names. It kills the assistant after 60 MiB of two shares, and the kill itself takes longer on a busy
machine, so runs had 437 to 463 MiB. Resuming a shard would need both replicas to scan in one order, and each walks its own table in the order of insertion.

**Tests.** `repair/dead_secondary_source_restarts_delta` and `unreachable_secondary_source_costs_only_its_own_snapshot_shard`.
