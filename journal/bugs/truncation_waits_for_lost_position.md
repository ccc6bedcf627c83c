# Truncation waited for a position of a lost checkpoint

- **Found by** the simulator, as seed 22044116 of release 0.3.0 (`not_ready`).
- **Symptom:** after two lost disks, a survivor's log filled up, and it refused updates for as long as it ran.
- **Cause:** step 2 of truncation had read a position that only a wiped disk had. The step was repeated only if one of its reporters was absent
  from a round, and the wiped replica was back by then.
- **Fix:** step 2 is repeated whenever no current report has one of its positions. That includes an absent reporter, so the list of reporters is gone.
  Any later reading of a majority is as valid as the first.
- **Tests:** the storage model has the invariant `truncation_can_finish`. `truncation_finishes_after_a_disk_loss_between_its_steps` checks it and both safety
  invariants in 356,290 states.
