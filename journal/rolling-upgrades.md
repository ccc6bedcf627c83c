# Rolling upgrades

## Problem

Replicas with different wire versions refused each other, so a release that changed one message stopped all 200 replicas.
`Ballot`, `CloseValue` and `SnapshotPosition` were defined among the messages, although logs and checkpoints store them, and no
test would have noticed a change to a variant that the fixture of storage version 1 lacks.

## Options

These were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Each connection uses the newest version that both ends have | A broadcast frame is encoded and checksummed once for all its destinations, and a dialer sends before it has the verdict. Both would be lost. A batch in a new encoding would also reach an old replica through a new one, and the disks at once, so nothing could be downgraded. |
| A self-describing encoding, whose readers skip unknown fields | It costs bytes and time on every frame. A replica that skips a field of a safety rule gives wrong answers. |
| Activate by itself when the last member is upgraded | That ends the way back at the moment when the new release first carries all the load. |
| A second, stored copy of `Batch`, `Close` and the others | Conversions on the commit path, for types whose two forms must carry the same facts. Stored types instead left the message modules, and both sets are pinned. |
| **Every message names its version, and the catalog says which one to send** | One byte a message. A receiver already waits for the sender's catalog, so the activation needs no new ordering. |

A network thread passes a frame on only if its header equals the replica's own, byte for byte. The version is in that header, so
during an activation such frames go through the engine, as for any other catalog change.

## Cases

| Case | Result |
|---|---|
| A member is down, or added and not started | The activation is refused, and names it. A removed one is not asked. |
| A member is added during the activation | Both are proposals for the catalog, so one plans again after the other. |
| An old executable on a disk or join catalog with the activation | It reads the changes one by one up to the activation, and exits. Decoding the whole record would have failed on later variants, and the record would have been skipped as corrupt. |
| An old executable on an old or empty disk | Its peers' messages wait for their catalog. A page ends at an activation, so it can decode that, and exits before it has caught up. |
| A new executable on an empty disk, whose peers have dropped its oldest version | They drop its messages, but the catalog exchange is the same in every version. |
| A release that skips an activation | Its peers drop messages of a version that was never active, and it raises an alarm. |

A wrong guess: a header with a newer version first counted as proof of an activation, and would have stopped the receiver. A
release that skips an activation sends such headers too, so one wrong executable could have stopped a cluster. Only the
catalog stops a replica.

One race remains. A member that is downgraded after its report, while the proposal is not final, exits when it is. Durable promises would
make it refuse that start instead, but an abandoned activation would then need a way to withdraw them. Nothing is lost either way.

## Pinning the formats

`serde-reflection` identifies types by their unqualified names, and two of ours are called `EncodedEnding`, besides two instances of
`Range`. It was not tried. Handwritten samples miss the next variant. A small deserializer generates one for each instead.
