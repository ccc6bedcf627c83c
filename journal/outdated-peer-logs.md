# An old copy of `peer_logs`

## Problem

A replica stores the logs of its peers, to [notice that two are lost together](bugs/two_lost_disks_raise_no_alarm.md). That file rolls back with its disk. An old copy
names logs whose loss was repaired or accepted long ago, and `logs_lost` returned, which stops final answers until an operator acts. Once
[every start exposes every pair](bugs/lost_learners_raise_no_alarm.md), any copy from before two losses would have done that.

## Options

| Option | Outcome |
|---|---|
| A catalog key for each lost log and process, filled by any witness | Unsafe. A witness that has missed a process takes a loss for repaired, and silences one that has not. |
| Those keys for each witness | Safe, but an old copy can name a process that the witness has since forgotten, and for which it filled no key. |
| Close a substitute for every pair | Two wiped failure groups of 13 take 169 ballots of the whole cluster. It covers no pair that ended before its logs were lost. |
| Discard the file after any detected rollback | The snapshot of a running learner is not detected. |
| **A version of the file, published in the catalog keyspace** | Chosen. |

After a peer has lost its log, and once no pair is left, the replica raises the version, and fills a key. A file whose version has a key is older than that, and is
discarded. That leaves the replica with what an empty disk knows, which the other witnesses already cover. The key names no log, so it can hide no later loss from an intact disk.

The order is `peer_logs`, its version, and then the key. The model `exposed_pairs` has 237,337 states, and a counterexample for each other order: with the key first, a
mere restart discards the file, and misses a loss.

The keys by which `accept-loss` [names removed replicas](bugs/rollback_repeats_accepted_loss_alarm.md) stay, because a region with one failure group fills no other.

## Cost

For each lost disk or removal, each replica of that region fills one key, which stays for the life of the cluster. Restarts and partitions fill none. A witness that is rolled back within the
fraction of a second before its key is committed can still repeat the alarm.
