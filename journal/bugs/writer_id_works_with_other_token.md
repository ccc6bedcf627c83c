# A writer ID is not bound to a token (K38)

**Found by** the project's own review, as K38.

**Symptom.** A client that has learned another's writer ID, which has 47 random bits, can use up its dots with a token for any
counter. The owner's increment then gets `ERR`.

**Cause.** A writer belongs to a region. Tokens are local files, which the replica that validates a forwarded dot does not see.

**Rejected designs.** Masking the ID with the token's hash at each interface needs no
replicated state, but after a token is rotated, the retry of an unknown increment names another writer, and can never be settled.
Storing the token's name with the writer needs that name in every forwarded request and in the writer table, and ends the
documented hand-over of a retry to a client with another token.

A better rule would let a token use a writer if it may write every keyspace that the creator may, which survives a rotation. No
variant without replicated state implements it:

| Where the creator is kept | Why not |
|---|---|
| In bits of the ID | 12 of them leave 35 random ones. Two clients would then share a writer about once in a million issues, and lose increments. IDs of 0.2.0 would match at random. |
| In a mask that depends on the write rights | A change of rights, or the upgrade, makes every unknown increment impossible to settle. |
| In the memory of the replica that answered `WRITER` | The script would hold, but any other replica would still accept the ID. |

A mask with the token's secret, which is tried for each token of the file, fails once a rotation deletes the old token.

**Fix.** From wire version 7 on, the registration and the writer table have a 64-bit hash of the name of the creator's token. An alias copies it.
Each token's rights list the hashes of the tokens in the same file that may write a keyspace that it may not. That list goes with each request and each forward, and the
writer's owner replies `NOPERM` for a writer of one of them. It checks that last, so the retry of an increment that has counted keeps its reply.
A rotation to the same rights works at once, and one to fewer rights once the old token is deleted. Spare writers are registered for the tokens of the waiting requests.

**Cost.** A registration is 18 bytes longer, and a forward 8 bytes for each denied token. Loading a tokens file compares each pair of tokens. A retry can no longer be handed
to a token with fewer rights, which cannot be told from the misuse. Writers from before the activation stay unbound.

**Tests.** `security/writer_id_works_with_other_token`, `denied_token_uses_no_dot_of_a_writer_or_its_alias` and `token_may_use_the_writers_of_tokens_whose_write_rights_it_has`.
