"""A PostgreSQL sink acknowledges no event whose commit was cancelled while it waited for the synchronous standby.

Steps: stop the synchronous standby, and fire a prize, so that its `COMMIT` waits. Call `pg_cancel_backend` for the waiting backend,
as an administrator or a watchdog for slow queries does. Then crash the primary, promote the standby, and lead the sink's address there.
CONTROL=1 leaves the cancellation out.
Promises: N9, N13, and docs/connectors.md#sinks (a row is confirmed only once it is durable, also on any synchronous standby).
Expected: the promoted server gets the row.

Tags: loss
"""

from connectors_support import Connector, PostgresServer, TcpProxy, build_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

WAITING_BACKENDS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def check_ledger(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    primary = PostgresServer(cluster, "primary")
    standby = PostgresServer(cluster, "standby", primary)

    def is_feed_empty() -> bool:
        return read_events(cluster, "eu-1", "prize", "payer") == []

    try:
        primary.execute_sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
        proxy = TcpProxy(cluster, primary.address)
        url = f"postgresql://postgres@{proxy.address}/postgres?sslmode=disable"
        Connector(cluster, "connector", EU_NAMES, build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}'))
        cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
        require_equal(wait_until(standby.list_keys, 30), True, "replication of the first row")
        require_equal(wait_until(is_feed_empty, 30), True, "its FEEDACK")

        standby.stop_server("fast")
        cluster.write_updates("eu-1", ("TALLY", "wins:bob", "match-2"))
        is_waiting = wait_until(lambda: primary.execute_sql(f"SELECT pid {WAITING_BACKENDS}"), 30)
        require_equal(is_waiting, True, "a waiting commit")
        if not IS_CONTROL:
            primary.execute_sql(f"SELECT pg_cancel_backend(pid) {WAITING_BACKENDS}")
        is_acknowledged = wait_until(is_feed_empty, 4)

        primary.stop_server()
        standby.start_server()
        standby.execute_sql("SELECT pg_promote()")
        proxy.target_address = standby.address
        wait_until(lambda: is_feed_empty() or "wins:bob" in standby.list_keys(), 45)
        keys = standby.list_keys()
    finally:
        for server in (primary, standby):
            if server.name in cluster.processes:
                server.stop_server()
    summary = f"acknowledged without the standby: {is_acknowledged}; the promoted server has {keys}"
    return Verdict("wins:bob" in keys, summary)


run_checks(check_ledger)
