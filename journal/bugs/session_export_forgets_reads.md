# An update made a connection's token forget its reads

**Found by** an independent tester (a model).

**Symptom.** During a replay, a connection read a value from another region, sent an update, and exported its token. A replica
without that value served the token.

**Cause.** `Session::record_response` replaced the token with that of each response. During a replay, an acknowledgement covers
nothing new from other regions.

**Fix.** A token without an issuer is joined. One with an issuer still replaces the previous one, which removes retired streams.

**Cost.** One comparison of two tokens for each response without an issuer.

**Tests.** `sessions/session_export_forgets_reads` and `exported_token_covers_a_read_before_an_acknowledgement_without_an_issuer`.
