# The main number with datagrams, and the slower catch-up

## The question

[The last run](full-size-datagrams.md) lost the latencies of the new build with a 60,000-byte MTU, and that build converged later than 0.5.0. One machine does not reproduce this.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0?
- Which replicas converge late, and why? Does `limits.tcp_only` change it?
- Which functions and kernel paths use the cores of a learner, a forwarder and an origin?

The tail comes from the few slowest of 200 hosts, and the cost from 60 streams and trees of 40, so no smaller cluster answers this.
