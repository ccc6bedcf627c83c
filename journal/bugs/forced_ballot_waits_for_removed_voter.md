# A forced ballot waited forever for a voter that was then removed

- **Found by** the simulator: seed 9112496 at `7bb71c3`, `accept_loss_failed`. It was not shown on real processes.
- **Symptom:** after `declare-destroyed`, the last survivor never closed its genesis stream, and refused updates until it restarted.
- **Cause:** the ballot had begun before the removal, and every remaining member had voted. Only a reply made the proposer check its quorum.
- **Fix:** a ballot that has no voter left to ask starts again. **Cost:** none.
- **Test:** `forced_ballot_ends_once_its_last_missing_voter_is_removed`.
