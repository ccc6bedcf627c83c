# Cold keys needed a restart after a long outage of reads

**Found by** a review of the code.

**Symptom.** After reads had failed for over a minute at several replicas, none of them could exit, and the keys whose loads had failed got `LAGGING`
for good.

**Cause.** Damage was permanent for the process, and no failed load or scan was repeated. Each further read of a bad sector also blocked a thread for
a minute.

**Fix.** A file remembers its failed blocks, which then fail at once. One job reads them again every second. Once all are readable, the alarm ends,
the replica reports two copies again, and failed loads, sweeps and moves resume. That does not happen once the replica has begun to discard its state.

**Tests.** `loads_and_sweeps_resume_once_their_block_is_readable_again` and
`status_answers_during_an_outage_of_cold_reads_and_the_replicas_recover_without_a_restart`. A script would take over a minute.
