"""A PostgreSQL sink delivers a backlog in batches.

Steps: 20,000 prizes are pending. The replies of PostgreSQL take 10 ms, as with a synchronous standby in another zone or a busy disk.
With CONTROL=1, there is one prize. benchmarks/measure_connect.py measures the rate.
Promises: docs/connectors.md#sinks.
Expected: the ledger has each prize once, from at most 2,000 transactions.

Tags: promise
"""

from connectors_support import Connector, PostgresServer, build_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, run_checks, wait_until
from scale_support import DelayProxy, encode_tally, load_updates

PRIZE_COUNT, MAX_TRANSACTION_COUNT = 1 if IS_CONTROL else 20_000, 2000


def check_transactions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=FEED_SCHEMA)
    load_updates(cluster.get_address("eu-1"), (encode_tally(b"wins:%d" % index, b"m") for index in range(PRIZE_COUNT)))
    postgres = PostgresServer(cluster)
    address = DelayProxy(cluster, postgres.address, 0.01).address
    config = build_sink(f'postgres = {{ url = "postgresql://postgres@{address}/postgres", table = "prizes" }}')
    connector = Connector(cluster, "connector", EU_NAMES, config)
    wait_until(lambda: connector.get_metric("events_total", "delivered") >= PRIZE_COUNT, 120)
    [counts] = postgres.execute_sql("SELECT count(*), count(DISTINCT xmin::text) FROM prizes")
    postgres.stop_server()
    row_count, transaction_count = map(int, counts.split("|"))
    summary = f"{row_count} of {PRIZE_COUNT} rows, from {transaction_count} transactions"
    return Verdict(row_count == PRIZE_COUNT and transaction_count <= MAX_TRANSACTION_COUNT, summary)


run_checks(check_transactions)
