# Two hubs

**Problem.** With [one hub a region](broadcast.md#a-hub-for-each-region), a batch passed a collector, the hub, a sender, a relay and a
forwarder, and waited for up to five ticks. A pause of the collector, the hub or a forwarder delayed every answer behind it.

**Decision.** Two hubs in opposite phases, each with its own relays and forwarders. A forwarder drops what the other one has sent.
