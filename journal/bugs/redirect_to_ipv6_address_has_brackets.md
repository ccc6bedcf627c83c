# `redis-cli -c` could not follow a redirect to an IPv6 address

**Found by** an independent tester (a model).

**Symptom.** It tried to resolve `[::1]` as a name.

**Cause.** `MOVED` had the address of the topology, with its brackets.

**Fix.** The redirect of RESP omits them, as in Redis. That of HTTP keeps them.

**Tests.** `shards/redirect_to_ipv6_address_has_brackets`.
