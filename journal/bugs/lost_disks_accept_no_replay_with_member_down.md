# After two lost disks, closed keys accept no replay while any member is down

- **Found** by an independent tester (a model).
- **Symptom:** in a region of six with one unrelated replica down, both empty replicas become ready, and `logs_lost` asks for the replay. A closed key
  replies `UNKNOWN` to it, and names no member. The waiting `accept-loss` then makes the key final without the update as soon as that replica returns.
- **Cause:** keys are reopened by the lossy `Close`, on which every member votes, and `plan_loss_acceptance` accepts that `Close` as soon as it exists.
  [The earlier fix](lost_region_accepts_no_replay_with_member_down.md) covers only `declare-destroyed`, which this procedure does not use.
- **Fix:** a replica that has lost the log of an unclosed stream is not ready, although it stays routable. `logs_lost` names the members to start.
  `accept-loss` fails without a retry if its request times out while the loss is unclosed and a member is unreachable.
- **Rejected:** reopening keys before the `Close`. The absent member may have seen a higher watermark, and given a final answer.
- **Limit:** `accept-loss` still succeeds if that member returns within the 4 s of its request.
- **Test:** the script of this name.
