# A spanning member forgot a yes that rested on a destroyed region

**Found by** an independent tester (a model), as a case that [durable remote entries](survivors_with_slow_disks_forget_lost_region.md) missed.

**Symptom.** The spanning members of eu and ap answered yes from an ordinary batch of us. After us was destroyed and they crashed, the yes was gone.

**Cause.** They took the gossip of the spanning member in us as proof that the batch was durable, although it is lost together with us.

**Fix.** The gossip of a peer in another site proves nothing about the streams of that site.

**Cost.** A spanning member without a working disk gets those entries through the gossip of a third site.

**Limit.** A state delta between spanning members is still installed without being saved. No test shows that.

**Test.** `regions/spanning_member_forgets_lost_region`.
