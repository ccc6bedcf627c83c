# One broken link made both of its ends refuse sealable updates

- **Found by** an independent tester (a model).
- **Symptom:** with one link cut in a region of three, 15 to 37% of the `FILL`s at both ends were refused, for as long as the cut lasted.
- **Cause:** an origin sends its batches directly to each member of a small region. Each end got the other's only by gossip and repair,
  so it trailed the watermark of the third replica, announced that one, and refused updates after 200 ms.
- **Fix:** probe replies already name the members that their sender does not reach. The first member that reaches both ends passes on each
  batch of one end to the other, as it applies it. The frame is an ordinary one, so the fix needs no wire version.
- **Cost:** one more hop, and one message for each batch, while a link is broken. The relay starts after the failure timeout.
- **Tests:** `availability/broken_link_refuses_sealable_updates` (0 of 919 refused), and `broken_link_within_a_region_refuses_no_round` in the simulator.
