# A replaced authority issued certificates that no replica accepted

- **Found by** an independent tester (a model).
- **Symptom:** after the documented replacement, `replica add` and `set-address` succeeded, and the replica did not start.
- **Cause:** the issuer's subject was derived from the cluster ID, and `ca.pem` was never read. A host's final dot was copied into the certificate.
- **Fix:** the issuer is the certificate of `ca.pem` that belongs to `ca.key`. Intermediates follow the result, which passes the checks of a starting
  replica before anything changes. Hosts are normalized, also in the Python client.
- **Rejected:** rcgen's `Issuer::from_ca_cert_der`. It keeps one attribute of each type, so `DC=com, DC=example` would give a wrong issuer. The subject's
  bytes are copied instead.
- **Gaps of the first fix,** which a second tester found: the Python client rejected a `ca.pem` with only an intermediate authority. An authority's extended
  key usage and path length were not checked, and `localhost` violated its name constraints. The loopback names are now left out in that case.
- **Tests:** `clients/python_rejects_intermediate_authority`, `deployment/replaced_authority_issues_invalid_certificates`, and the unit tests of `setup/authority.rs`.
