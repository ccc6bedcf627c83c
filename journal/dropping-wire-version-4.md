# Dropping wire version 4

About 30 comparisons chose between the messages and rules of wire versions 4 and 5. No test of the simulator ran the older branches.

## The trap

Raising `WireVersions::oldest` makes a directory of 0.2.0 send version 5, but its catalog has not activated that version. It would run
for good without voters, and would give new keyspaces the weak event hash.

| Option | Result |
|---|---|
| Each replica activates version 5 at its start | Rejected. An activation is a numbered catalog change, and replicas can start with different catalogs. They would hash event IDs differently. |
| Refuse such a directory | Rejected. Data of every release must open. |
| Leave it to the operator | Rejected. `latchdb status` already shows version 5, so nobody would. |
| **The first member runs `activate-version 5` by itself** | Chosen. It reuses the request, including the step that takes the votes of removed members. |

## What stays

- The rules that change stored data test the activated version: voters, the event hash, the close of a drained region, the eviction of open
  keys of a sealed keyspace, and the reopening of keys after a loss.
- `ReportStreams` and `LogMessage::Report` keep their positions and fields, because the formats of version 5 pin them. They are ignored.
- `Loss::Declared` and `DropInitialVoters` are stored.
- `import` and `declare-destroyed` still check the version, because this command line can reach a server of 0.3.0.
