# The interface of keyspaces that survive a region

Release 0.3.0 could run a region whose failure groups stand in other regions. But a session from a failed region got `LAGGING` everywhere,
`FEEDACK` was local, and updates were forwarded to a random member, at a median of about 400 ms.

## The setting

`survives = "region"` is stored as the home region `$spanning`, so no format changes. Its default depends on the members, and a genesis is parsed
at every start. A restore keeps the genesis schema and replaces the members, so a default derived from those would silently change the home of
restored keyspaces. `init` therefore records in the genesis whether the default applied. Rewriting the user's schema text with explicit values
would also work, but `cluster start` compares that text when it reuses a directory.

## Sessions

A request skips the positions of ordinary regions if it reads only such keyspaces, and its reply keeps them. A token for each scope would need no
skipping, but every client would have to change. The first version also skipped for a request without queries, which reads no ordinary keyspace.
Both libraries send exactly that request to test whether a replica covers a token before a late `FILL`, so it needs the whole token.

## Forwarding

Preferring the spanning member of the same site was not enough. When only that member was cut off, a simulated update and its retry took 2.64 s,
because members of other regions are probed seldom and with a doubled timeout. Origins now probe it like a mirror, and the same test takes
under 2 s. Learners do not, since they forward through an origin.

## Writers

One spanning stream owns the writers of all other regions, and the libraries retried an unknown increment only in its writer's region.

| Option | Result |
|---|---|
| The libraries connect to a spanning member, and route by keyspace | Users must list its address, and two routers must keep ordinary updates away from it. Not built. |
| A replica fetches the writer from its spanning member, as a learner does from its origin | No new peer message, and no routing in the libraries. Chosen. |

Such a writer has the region `*`, which lets a library retry anywhere. The Python library reads no schema, so the reply to `create_writer`
names the keyspaces concerned. That costs it one unused writer.
