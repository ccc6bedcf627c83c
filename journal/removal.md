# Removing replicas

## Problem

1. Two of six replicas were cut off, and kept acknowledging updates on a stream that the others had never heard of.
   `replica remove` saw two unreachable replicas without an open stream, and removed both with those updates.
2. A region that was declared destroyed ran on after the heal. Its peers rejected it, and nothing told it why. A survivor
   with an empty disk had forgotten the removal, copied from it, and answered yes where the others said `NEVER`.

## `replica remove`

| Option | Outcome |
|---|---|
| Require a graceful stop, or a refused connection | A dead machine, the usual reason for a removal, gives neither. |
| Require a majority of the region | The cut-off pair is a minority, and acknowledges anyway. |
| **Require an answer from every member of the other failure groups** | Chosen. A commit needs two groups, so one of them has every batch. |

The price: with dead machines in two failure groups, neither can be removed, and the operator must declare one destroyed.
From outside, that is the same situation as the cut-off pair.

The check runs before and after the removal. If a partition begins between the two, the command fails with `UNKNOWN`
although the replica is removed. Removing the unreachable witness next lost what the pair had written. So did a removal
after the witness was wiped. In both, the removal discards the second of two disks.

| Option | Outcome |
|---|---|
| Require that each witness has caught up with the leaver since its log began | Exact, but not built. A new replica looks like a wiped one, so no dead machine could be replaced. |
| Repeat the second check of every past removal after each start | Not built. A dead replica could then never be removed from a region that had a removal and a restart. |
| **Each replica notes a peer's new log or removal, until every other member has reported two copies** | Chosen. It is in memory, and any one witness suffices. It misses a loss if all have restarted since. |

## Removals and empty disks

| Option | Outcome |
|---|---|
| Make removal a catalog change | It must work while seals are stuck, and an empty disk lacks the catalog too. |
| The replica writes removals beside `data/` | Only `data/` is writable under systemd, and a dead disk takes both. |
| **Copy from other regions only after another failure group of the own region has answered** | Chosen. A replica needs that answer anyway before it serves. |
| **Removals in `join-catalog.bin`** | Chosen too. Nothing else can tell an empty replica that its only reachable neighbours are removed. |

A removed replica learns of it from the verdict of the peer handshake, since members accept none of its messages. It
exits, because a process that stays up only to refuse would need a check on every path that answers.
