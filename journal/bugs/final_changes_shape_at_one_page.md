# A query without a cursor got a page

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** `FINAL` of a set of 1,001 members replied `[cursor, page]`, which a client read as two members. `OUTCOME` and `PROGRESS .. REACHED` did the same.
Over HTTP, a client that ignored `next_cursor` missed every member after the first page.

**Cause.** The size of the value decided whether the reply was paged, so a client that was tested on small values failed on the first large one.

**Fix.** `reject_unrequested_pages` replaces such a page with `ERR`, for RESP, HTTP and the untyped queries of the Rust library. The typed methods of both libraries read all pages.

| Other option | Why not |
|---|---|
| The error in the store, and so in `BATCH` too | It is shorter. But `get_final` of the released libraries starts without a cursor, and would fail on every large value after an upgrade of the replicas. `BATCH` marks a page in its encoding, so no decoder misreads one. |
| Return the whole value | One reply could take hundreds of megabytes, and stall the engine. |
| Always reply with a cursor | Every existing client would misread every reply. |

**Tests.** `queries/final_changes_shape_at_one_page` and `queries/first_page_passes_for_whole_answer`.
