# The catalog's home

## Problem

Catalog version `n` was the final value of a global key. With one region unreachable, `schema apply` and `replica add` ended
in `UNKNOWN` for the whole outage, although rounds in spanning keyspaces sealed. A failed voter also kept its tie.

## Decision

A cluster that is created with spanning members starts with `SetCatalogHome`. After a restore, or the addition of such members, the first
working spanning origin proposes it, and it is decided globally. Later versions have the keys
`$catalog:spanning-n`. Only a regionally admitted spanning origin fills one, and it is final at the spanning region's watermark.

| Option for those keys | Result |
|---|---|
| A second reserved keyspace with a `home_region` | Rejected by reading. Keyspace indexes are positional in every stored format, so it would have to be a hidden entry of the schema, which status, export, digests, eviction and restore would each skip. |
| Give all of `$catalog` a home | Rejected. The keys that accept a loss or a restore must be final globally, since every origin must have stopped replays. |
| **A name prefix within `$catalog`** | Chosen. One stage of validation, and no format changes. Validation does not depend on the origin's catalog version. |

At first, each spanning origin logged the proposals of its own site. Two concurrent additions then timed out in the simulator: a commit between sites
can take longer than the 150 ms of jitter in their retries. Proposals now go to the first working spanning origin, which rejects the second one.

## What relied on a global decision

A final global key proved that every counted origin had applied the proposal, and that no loss was unaccepted. Three rules used that.
`catalog_home` in `tools/models` has a mutant for each.

| Rule | Replacement |
|---|---|
| An origin without a proposal has the newest schema, and rejects an unknown name for good. | Only a spanning origin knows that. Other replicas wait for the reply to a later probe of one. An update with an unknown name is held for up to 1 s, and is never validated again, so it cannot overtake a later update. |
| A change that finishes a barrier cannot overtake a loss. | Its proposer first waits for a new global key. Deciding that the next version is global again would be simpler, but an outage between the two would block every addition. |
| An origin refuses an update whose token covers a proposed race of its keyspace. | It also refuses one whose token has a version of which it lacks the proposal. |

The design missed the third rule. Without it, a cut-off region could acknowledge a finisher whose token covers an earlier one. The minority of an ordinary
region has the same gap, so the rule applies in every cluster.

The design also made every change after `HoldSeals` wait for a global key. Only `Void` does. An addition there is harmless, since the barrier of
any later `FinishSeal` is for a later version. Waiting would have blocked additions from `declare-destroyed` until `accept-loss`.

## Losing every spanning member

The design accepted a frozen catalog, with a restore as the way out. But once the spanning streams have ended and their loss is accepted, no
spanning key can change. A version without a spanning proposal then has a global key again. That costs one condition.

## Backups

A backup needs the logs of every region. `--spanning-keyspaces` restricts that to the spanning region, whose streams have every update of
those keyspaces. The file still has the other keyspaces, and is marked as incomplete for them. The flag follows the header, where an earlier
release ignores it, so the format has no new version.
