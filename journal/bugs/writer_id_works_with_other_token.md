# A writer ID is not bound to a token (K38, open)

**Found by** the project's own review, as K38.

**Symptom.** A client that has learned another's writer ID, which has 47 random bits, can use up its dots with a token for any
counter. The owner's increment then gets `ERR`.

**Cause.** A writer belongs to a region. Tokens are local files, which the replica that validates a forwarded dot does not see.

**Fix.** None. Two were worked out, and neither was built. Masking the ID with the token's hash at each interface needs no
replicated state, but after a token is rotated, the retry of an unknown increment names another writer, and can never be settled.
Storing the token's name with the writer needs that name in every forwarded request and in the writer table, and ends the
documented hand-over of a retry to a client with another token.

**Tests.** `crash/writer_id_works_with_other_token`, which is expected to fail.
