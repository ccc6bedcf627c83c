# An interrupted removal stayed unconfirmed, and one lost disk then raised `logs_lost`

- **Found by** an independent tester (a model), in release 0.4.0, and by the simulator as seed 81003715.
- **Symptom:** `replica remove` had succeeded at its second attempt, and one disk was then replaced. `logs_lost` followed, and `schema seal` got `ERR`.
- **Cause:** the first check fenced nobody, so only a second check after the removal could show that nothing was lost. Only the process of the first check
  could confirm that. If it ended, the removal looked like a `declare-destroyed` for good.
- **Fix (wire version 7):** the witnesses first store a *fence*, exchange no replication message with the leaver, and report afterwards
  (`crates/replica/src/membership/fences.rs`). That one check confirms the removal. The confirmation goes to every member, and the removal takes effect once one has stored it.
  - An abandoned removal lifts its fences. If its coordinator has restarted, that needs every other member, since any may have the confirmation.
  - A witness that loses its disk loses its fence. Its new log commits updates only after a fenced member has registered it. Each fence counts those losses, and a second
    one at the same witness raises the alarm.
- **Failed attempt:** a member first gave its permit to lift a fence once its probes showed the coordinator's successor. A fenced member gets no probe reply, so two leavers kept each
  other fenced for good (seed 82040145, one of about 2,700 `Removal` schedules). It now asks the coordinator directly.
- **Rejected:** storing the reports of the second check, so that another process can finish it. A disk that is lost between the checks would still raise the alarm.
- **Cost:** three messages, the file `fences`, and about 0.2 s for each removal. A replica that is started again after a refused removal is cut off for up to about 2 s.
  If the coordinator crashed during the check, that lasts until every other member is reachable, or the command is repeated.
- **Limits:** the two checks remain as they were before wire version 7. They also remain if members of the leaver's failure group are unreachable, and are a majority of the members
  with the leaver and one witness, as in a region of four. A new log could then register without any fence noticing it.
- **Tests:** the script of this name, `removal_whose_process_has_ended_raises_no_alarm_after_the_loss_of_a_disk_that_it_has_checked`, `scripted/fences.rs`, and the model `removal_fence`.
