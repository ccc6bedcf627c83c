# The runbook's replay counts forgotten increments twice

- **Found** by an independent tester (a model).
- **Symptom:** a writer that skips sequences sent 17,000 increments, which all survived its region. 3,999 got `EXPIRED` in the replay. Sent again with a
  new writer, as the runbook says, they made the total 20,999, and `ATLEAST 20000` replied yes.
- **Cause:** the runbook takes `EXPIRED` for "has not counted". `reject_dot_of_closed_region` also gives that code to a forgotten sequence. The message
  does not settle it, since a writer whose registration was lost gets "may have counted" too.
- **Fix:** `EXPIRED` has the reason `not_counted` if no attempt can have counted, and the runbook resends only those. A writer whose registration was lost
  gets it too, unless the table of its region has ever forgotten a writer. No such verdict is given while sections of that region are queued.
- **Rejected:** `DUPLICATE` for a forgotten dot, which may be false.
- **Cost:** the outcome of a forgotten dot stays unknown, so the replay can omit it. No bounded table avoids that: for some two histories of a writer,
  of which only one has counted a dot, it has the same contents. Sending the increment again counts twice in that one, and omitting it loses it in the other.
- **Test:** the script of this name, which now resends by the reason, and `lost_writer_is_redirected_to_destroyed_region`.
