# HAProxy kept the old addresses of its replicas

- **Found by** an independent tester (a model).
- **Symptom:** after a rolling restart on new IP addresses, HAProxy reached no replica. It did not start while one name did not resolve. After a reload, a
  client stayed on a frozen replica.
- **Cause:** without a `resolvers` section, HAProxy resolves names once. A process that has been replaced runs no health checks.
- **Fix:** `deploy/haproxy.cfg` has that section, `init-addr libc,none` and `hard-stop-after 10s`.
- **Cost:** HAProxy's resolver knows neither `/etc/hosts` nor search domains. Clients reconnect once after a reload.
- **Tests:** `deployment/haproxy_keeps_old_addresses`.
