"""A PostgreSQL sink reaches the second host of its URL if the first accepts TCP connections and never replies.

Steps: the URL has two hosts and `target_session_attrs=read-write`. The first server is paused with SIGSTOP, like one whose disk
hangs, and the second is the primary. A prize fires. CONTROL=1 stops the first server instead, so that its port refuses.
Promises: N9, N10, and docs/connectors.md#sinks (the `url` can name several hosts).
Expected: the row arrives within 40 s. `psql` with the same URL connects after `connect_timeout`.

Tags: hang
"""

import signal

from connectors_support import Connector, PostgresServer, build_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, run_checks, wait_until


def check_ledger(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    first, second = PostgresServer(cluster, "first"), PostgresServer(cluster, "second")
    url = f"postgresql://postgres@{first.address},{second.address}/postgres"
    url += "?target_session_attrs=read-write&connect_timeout=2"
    try:
        if IS_CONTROL:
            first.stop_server()
        else:
            first.process.send_signal(signal.SIGSTOP)
        psql_port = second.run_program("psql", "-X", "-A", "-t", "-c", "SHOW port", url).strip()
        config = build_sink(f'postgres = {{ url = "{url}", table = "prizes" }}')
        connector = Connector(cluster, "connector", EU_NAMES, config)
        cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
        has_row = wait_until(second.list_keys, 40)
        last_line = connector.read_log().splitlines()[-1]
    finally:
        first.process.send_signal(signal.SIGCONT)
        for server in (first, second):
            if server.name in cluster.processes:
                server.stop_server()
    summary = f"the row exists: {has_row}; psql reached its host: {second.address.endswith(psql_port)}; {last_line}"
    return Verdict(has_row, summary)


run_checks(check_ledger)
