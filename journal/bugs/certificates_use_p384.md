# `init` issued P-384 certificates

- **Found by** a profile of 200 replicas, in which P-384 arithmetic took over a tenth of the CPU.
- **Symptom:** costly TLS handshakes. The security guide promises P-256.
- **Cause:** `KeyPair::generate` of `rcgen` selects P-384.
- **Fix:** the algorithm is named. Existing certificates keep working.
- **Tests:** `generates_p256_keys`.
