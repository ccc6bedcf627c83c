# A spanning member forgets a yes that rests on a lost region

**Found by** an independent tester (a model).

**Symptom.** The syncs of eu and ap were blocked. `eu-spanning` and `ap-spanning` answered yes from an ordinary update of us, while the
other replicas of their sites did not. After us was destroyed and the survivors had crashed, every replica answered pending.

**Cause.** The handler of gossip in `replicator/messages.rs` takes what a member of the same region has applied for durable. The spanning
members form one region across all sites, so the gossip of `us-spanning` vouches for a batch that only the disks of us have.
[The fix for ordinary replicas](survivors_with_slow_disks_forget_lost_region.md) therefore does not cover them.

**Test.** `regions/spanning_member_forgets_lost_region`.
