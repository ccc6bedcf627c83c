# Other regions raised no `logs_lost` while a member was down

**Found by** an independent tester (a model).

**Symptom.** Two disks of eu were emptied while us-3 was down. Region us was ready, and had no alarm.

**Cause.** Only the holders of a stream noticed its loss. The others learned of it from the marked `Close`, which needs every member.

**Fix.** A replica that has detected a loss reports the open streams to every member. A report expires after 3 s, or with the `Close`.

**Cost.** One message of wire version 5.

**Tests.** `recovery/logs_lost_is_not_raised_in_other_regions`, `other_region_reports_a_loss_whose_streams_cannot_close_and_cannot_accept_it`.
