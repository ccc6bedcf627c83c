# The runbook's replay counts forgotten increments twice (open)

- **Found** by an independent tester (a model).
- **Symptom:** a writer that skips sequences sent 17,000 increments, which all survived its region. 3,999 got `EXPIRED` in the replay. Sent again with a
  new writer, as the runbook says, they made the total 20,999, and `ATLEAST 20000` replied yes.
- **Cause:** the runbook takes `EXPIRED` for "has not counted". `reject_dot_of_closed_region` also gives that code to a forgotten sequence. The message
  does not settle it, since a writer whose registration was lost gets "may have counted" too.
- **Test:** the script of this name.
