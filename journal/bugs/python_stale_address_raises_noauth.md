# A cached IP address caused a permanent error

- **Found by** an independent tester (a model).
- **Symptom:** after three replicas had exchanged their IP addresses, the Python client raised `NoAuthError`.
- **Cause:** both libraries dial the result of the last lookup while a new one runs. They took the certificate, the `NOAUTH` or the cluster ID
  of the server there for that of the named host.
- **Fix:** after such a rejection, the Python client waits for a lookup and tries once more. The Rust client, which reconnects in the background, reports
  a rejection only if a lookup confirms the address.
- **Rejected:** making every certificate error transient. A wrong `ca_file` would then look like an outage.
- **Tests:** `clients/python_stale_address_raises_noauth`, `test_connecting.py`, and `confirms_only_addresses_that_the_host_still_has`.
