# The status did not say that two spanning members survive no outage

- **Found** by a first-time user (a model), who declared one of three regions destroyed and accepted the loss.
- **Symptom:** the status looked healthy, although keyspaces with `survives = "region"` could not outlast another outage.
- **Fix:** `latchdb status` prints a warning while spanning members remain in only one or two regions. It derives that from the list of members,
  so there is no alarm or metric for it.
- **Also fixed:** `logs_lost` spoke of two replicas after three were declared destroyed, and a failed `cluster start --restore` did not name
  `--spanning` and `--regions`.
- **Tests:** `regions/status_warns_of_too_few_spanning_regions` and `names_the_options_that_the_restore_of_a_spanning_backup_needs`.
