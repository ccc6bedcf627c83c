# The default listeners lacked IPv6

- **Found by** an independent tester (a model).
- **Symptom:** a region whose host names had only IPv6 addresses never started.
- **Cause:** `init` wrote `0.0.0.0` for every host name.
- **Fix:** it writes `[::]`. A replica binds that with `IPV6_V6ONLY` off, and falls back to `0.0.0.0` on a kernel without IPv6. Existing files keep their addresses.
- **Tests:** `deployment/default_listeners_omit_ipv6`.
