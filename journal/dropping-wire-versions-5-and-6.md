# Dropping wire versions 5 and 6

Release 0.5.0 had 40 wire-version constants, and compared them in 37 files. Every new mechanism would have had to work with each of those branches.
Release 0.6.0 supports versions 7 and 8. The comparisons that remain test the *activated* version, because they govern stored data.

## The traps

| Trap | Solution |
|---|---|
| The automatic activation reached only version 5, so a directory of 0.3.0 or 0.4.0 would have sent version 7 for good without activating it. | The first member proposes the version that it sends. |
| The catalog takes a first change that activates version 7 for that of a new cluster. A cluster of 0.2.0 without any catalog change would thus have skipped the rekeying of its tallies. | A catalog without voters activates version 5 first. |
| My first version took both steps in one request, with one set of reports. A member that died between them left the rekeying unfinished, and old tallies refused events. Two fault scripts showed that. | Each step is a request of its own, and asks every member again. |
| Two eviction rules tested the version that is sent, and so would have changed the files before the activation. | They test the activated version. |
| `Status::wire_version` would have shown 7 while the activation waits for a dead member. | It shows the activated version. |

`Forward`, `ForwardWithTokens` and `Delta` keep their positions and fields, because the samples of version 7 pin them. They are ignored.
The command line and the libraries no longer have branches for servers before 0.5.0. `HELLO` still reports `update_tokens`, which the libraries of 0.5.0 read.

## Tests that changed

| Test | Change |
|---|---|
| The rolling upgrades, the downgrade, the permit, two scripts of the command line against old shards, the mixed finishers, and the power loss during an upgrade | They start from 0.5.0. |
| `rekeying_counts_each_event_once`, `interrupted_rekeying_refuses_replay` | The late start of one member causes the activation, in place of the operator's command. |
| `repeated_removal_hides_no_loss_of_a_disk_that_it_has_yet_to_check` | It ran only in version 6. It now loses the same updates in a region of four, where the fences confirm nothing. |
| `witness_that_was_cut_off_between_the_checks_of_a_removal_is_not_removed` | Deleted. It ran only in version 6: a fenced witness cannot commit with the leaver. |
| Two tests of the libraries' session check, and two unit tests of forwarding | The cases of a server before 0.5.0 are deleted. |
