# A writer ID is not bound to a token (K38, open)

**Found by** the project's own review, as K38.

**Symptom.** A client that has learned another's writer ID, which has 47 random bits, can use up its dots with a token for any
counter. The owner's increment then gets `ERR`.

**Cause.** A writer belongs to a region. Tokens are local files, which the replica that validates a forwarded dot does not see.

**Fix.** None. Two were worked out, and neither was built. Masking the ID with the token's hash at each interface needs no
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

What remains is the creator's name in the registration, the writer table, and the forwarded requests for writers and updates. Spare
writers would have to be registered for each token. That was not built. The owner's increment gets `ERR` and does not count, so it can be
sent again. Another token can make it get `OK` only by making the same increment, which needs the right, or `DUPLICATE` by 16,384 further ones.

That design, worked out against the code:

- `Registration` and `Writer` get a 64-bit hash of the creator's token name, as they got `alias_stream`. An alias copies it. Writers of 0.2.0 have none, and stay unbound.
- Each token's rights list the hashes of the tokens in the same file that may write a keyspace that it may not. That list goes with each
  request and `Forward`, and `DotValidator::open_run` replies `NOPERM` for a writer of one of them.
- A rotation to the same rights works at once, and one to fewer rights once the old token is deleted.

It changes batches, checkpoints, backups and two peer messages, and was left out because no independent test of those could precede the release.
It also refuses the hand-over of a retry to a token with fewer rights, which cannot be told from the misuse.

A later attempt implemented most of that design, but was neither finished nor run. It checks the creator last in `open_run`, so that the retry of
a counted increment keeps its reply, and drops the spare writers of one token when another's request waits. A mask with the token's secret,
which is tried for each token of the file, was also rejected: it fails once a rotation deletes the old token.

**Tests.** `security/writer_id_works_with_other_token`, which is expected to fail.
