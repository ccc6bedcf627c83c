"""A NATS source starts while one of three NATS servers is down, also with the dead-letter stream of release 0.4.0.

Steps: the source stream has three replicas. The stream of the dead letters has one, as release 0.4.0 created it. A server that
does not hold it is stopped. The connector starts, and has one valid message to read. CONTROL=1 gives that stream three replicas.
Promises: N1, N5 (other messages pass while a dead letter cannot be stored).
Expected: the message counts within 30 s.

Tags: hang
"""

import contextlib
import time

from connectors_support import Connector, NatsServer, find_program, is_listening, start_process
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import parse_address

SERVER_NAMES, DEAD_LETTER_STREAM = ("nats-1", "nats-2", "nats-3"), "MATCHES_latchdb_DEAD_LETTERS"


class NatsCluster(NatsServer):
    """Three servers. Requests go to the one at `address`."""

    def __init__(self, cluster: Cluster) -> None:
        self.addresses = {name: cluster.allocate_address() for name in SERVER_NAMES}
        routes = {name: f"nats://{cluster.allocate_address()}" for name in SERVER_NAMES}
        self.address = self.addresses["nats-1"]
        self.url = ",".join(f"nats://{address}" for address in self.addresses.values())
        for name, address in self.addresses.items():
            host, port = parse_address(address)
            command = [find_program("nats-server"), "--jetstream", "--addr", host, "--port", port, "--name", name]
            command += ["--cluster_name", "queue", "--cluster", routes[name], "--routes", ",".join(routes.values())]
            start_process(cluster, name, [*command, "--store_dir", cluster.directory / name])
        require_equal(wait_until(lambda: all(map(is_listening, self.addresses.values())), 30), True, "start of NATS")
        time.sleep(3)

    def retry_request(self, subject: str, body: object = None) -> dict:
        replies = []

        def send_request() -> bool:
            with contextlib.suppress(OSError):
                replies.append(self.call_api(subject, body))
            return bool(replies) and "error" not in replies[-1]

        require_equal(wait_until(send_request, 60), True, f"success of {subject}")
        return replies[-1]


def check_source(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    nats = NatsCluster(cluster)
    nats.retry_request("STREAM.CREATE.MATCHES", {"name": "MATCHES", "subjects": ["matches.>"], "num_replicas": 3})
    body = {"name": DEAD_LETTER_STREAM, "subjects": ["invalid"], "num_replicas": 3 if IS_CONTROL else 1}
    leader_name = nats.retry_request(f"STREAM.CREATE.{DEAD_LETTER_STREAM}", body)["cluster"]["leader"]
    consumer = {"durable_name": "latchdb", "ack_policy": "explicit"}
    nats.retry_request("CONSUMER.CREATE.MATCHES.latchdb", {"stream_name": "MATCHES", "config": consumer})
    nats.publish_messages([{"id": 1, "winner": "ada"}])
    nats.address = nats.addresses[leader_name]
    killed_name = next(name for name in SERVER_NAMES if name != leader_name)
    cluster.processes[killed_name].terminate()
    cluster.processes.pop(killed_name).wait()
    time.sleep(8)

    config = nats.build_source('{ key = "wins:{winner}", event_id = "{id}" }')
    connector = Connector(cluster, "connector", EU_NAMES, config)
    has_counted = cluster.wait_for_replies(["eu-1"], ("PROGRESS", "wins:ada"), 1, 30) == [1]
    return Verdict(has_counted, f"the message counted: {has_counted}; {connector.read_log().splitlines()[-1]:.300}")


run_checks(check_source)
