# A forwarded update was acknowledged after its batch was lost

- **Found by** the simulator, as seed 40160519 (`read_your_writes`), with the fixes of `fbfc188` on release 0.3.0.
- **Symptom:** a home region committed a forwarded update, replied, and lost two disks before the batch had left it. Seconds later the client got `OK`, and its
  session read a value without the update.
- **Cause:** the sender acknowledges once it has applied the frontier in the reply. The lossy `Close` had the sequence of the lost batch. The token of the
  acknowledgement was the sender's own, which named nothing that was lost.
- **Fix:** a forward ends as `UNKNOWN` if a lossy `Close` was applied meanwhile, as it already did after a removal.
- **Tests:** `forward_is_not_acknowledged_once_a_lossy_close_has_replaced_its_batch` in the simulator. It has no script, because the reply and the batch
  leave within a millisecond of each other.
