"""Connectors, webhook receivers and brokers for the tests. The example's `local_servers` starts NATS and PostgreSQL."""

import asyncio
import contextlib
import json
import os
import re
import socket
import socketserver
import subprocess
import threading
import urllib.error
import urllib.request
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import confluent_kafka
import nats
from local_servers import is_listening, reserve_port, wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
os.environ.setdefault("LATCHDB_BINARY", str(REPOSITORY / "target/debug/latchdb"))
CONNECT_BINARY = os.environ.setdefault("LATCHDB_CONNECT_BINARY", os.environ["LATCHDB_BINARY"] + "-connect")


class Connector:
    """A process with a monitoring listener. `cluster_settings` continues the table [cluster]."""

    def __init__(self, directory, addresses, config, cluster_settings=""):
        self.port = reserve_port()
        config_path, self.log_path = (directory / f"connect-{self.port}.{extension}" for extension in ["toml", "log"])
        config_path.write_text(
            f'monitoring.listen = "127.0.0.1:{self.port}"\n'
            f"[cluster]\naddresses = {json.dumps(addresses)}\n{cluster_settings}\n{config}"
        )
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen([CONNECT_BINARY, "--config", config_path], stderr=log)
        wait_until(lambda: is_listening(self.port) or self.process.poll() is not None, "the connector listens")

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.process.kill()
        self.process.wait()
        print(self.log_path.name, self.read_log()[-5000:])

    def read_log(self):
        return self.log_path.read_text()

    def fetch_page(self, path):
        try:
            response = urllib.request.urlopen(f"http://127.0.0.1:{self.port}{path}", timeout=10)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    def get_metric(self, name, label=""):
        """Returns the sum of the series of `latchdb_connect_NAME` that have a label value with the prefix `label`."""
        pattern = rf'^latchdb_connect_{name}{{.*="{label}.*}} (\d+)$'
        return sum(map(int, re.findall(pattern, self.fetch_page("/metrics")[1], re.MULTILINE)))

    def list_failing_components(self):
        status, body = self.fetch_page("/health")
        components = [name for name, is_healthy in json.loads(body).items() if not is_healthy]
        assert status == (503 if components else 200)
        return components


@dataclass
class ReceivedMessage:
    headers: dict
    payload: bytes

    def decode_json(self):
        return json.loads(self.payload)


class WebhookHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = ReceivedMessage(self.headers, self.rfile.read(int(self.headers["Content-Length"])))
        self.server.requests.append(request)
        self.send_status(self.server.select_status(request.decode_json()))

    def do_GET(self):
        self.send_status(200)

    def send_status(self, status):
        with contextlib.suppress(OSError):
            self.send_response_only(status)
            if status == 429:
                self.send_header("Retry-After", "3")
            self.send_header("Location", "/login")
            self.send_header("Content-Length", "0")
            self.end_headers()


class WebhookServer(ThreadingHTTPServer):
    """Records each POST. Replace `select_status` to fail or delay some."""

    request_queue_size = 256

    def __init__(self, tls_context=None):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}/prizes"
        self.requests, self.select_status = [], lambda event: 200
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()

    def list_keys(self):
        return sorted(request.decode_json()["key"] for request in list(self.requests))


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        host, port = self.server.target_address.rsplit(":", 1)
        with socket.create_connection((host, int(port))) as target:
            threading.Thread(target=self.copy_bytes, args=(target, self.request, len), daemon=True).start()
            self.copy_bytes(self.request, target, self.server.inspect_request)

    def copy_bytes(self, source, destination, inspect_chunk):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                inspect_chunk(chunk)
                destination.sendall(chunk)


class RequestProxy(socketserver.ThreadingTCPServer):
    """Calls `inspect_request` with each chunk of a client, before it forwards that to `target_address`."""

    daemon_threads = True

    def __init__(self, target_address, inspect_request):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_address, self.inspect_request = target_address, inspect_request
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()


class NatsBroker:
    """Has the subjects `matches` and `events`. The connector creates the stream for `invalid`."""

    def __init__(self, url, settings="", **options):
        self.url, self.options = url, options
        common = f'url = "{url}"{settings}'
        self.source = f'nats = {{ {common}, stream = "MATCHES", consumer = "db", dead_letter_subject = "invalid" }}'
        self.sink = f'nats = {{ {common}, subject = "events" }}'
        for subject in ["matches", "events"]:
            self.run_request(lambda jetstream: jetstream.add_stream(name=subject.upper(), subjects=[subject]))

    def run_request(self, send_request):
        async def connect_and_send():
            async with await nats.connect(self.url, **self.options) as connection:
                return await send_request(connection.jetstream(timeout=30))

        return asyncio.run(connect_and_send())

    def publish_payloads(self, payloads):
        async def publish_all(jetstream):
            for start in range(0, len(payloads), 500):
                await asyncio.gather(
                    *(jetstream.publish("matches", payload) for payload in payloads[start : start + 500])
                )

        self.run_request(publish_all)

    def count_unacknowledged_messages(self):
        """Returns `None` until the consumer exists."""
        with contextlib.suppress(nats.js.errors.NotFoundError):
            state = self.run_request(lambda jetstream: jetstream.consumer_info("MATCHES", "db"))
            return state.num_pending + state.num_ack_pending

    def read_messages(self, subject):
        async def read_all(jetstream):
            name = await jetstream.find_stream_name_by_subject(subject)
            count = (await jetstream.stream_info(name)).state.messages
            return [await jetstream.get_msg(name, index + 1) for index in range(count)]

        return [ReceivedMessage(message.headers, message.data or b"") for message in self.run_request(read_all)]


class KafkaBroker:
    """The mock cluster of librdkafka, which serves TCP clients and creates topics on demand, or a broker at `address`."""

    def __init__(self, address=None):
        settings = {"bootstrap.servers": address} if address else {"test.mock.num.brokers": 1}
        self.producer = confluent_kafka.Producer({**settings, "compression.type": "zstd", "message.max.bytes": 2**21})
        [broker] = self.producer.list_topics("matches", timeout=30).brokers.values()
        self.address = f"{broker.host}:{broker.port}"
        common = f'brokers = ["{self.address}"]'
        self.source = f'kafka = {{ {common}, topic = "matches", group = "db", dead_letter_topic = "invalid" }}'
        self.sink = f'kafka = {{ {common}, topic = "events" }}'

    def publish_payloads(self, payloads):
        errors = []
        for index, payload in enumerate(payloads):
            self.producer.produce("matches", payload, str(index), on_delivery=lambda error, _: errors.append(error))
        self.producer.flush(60)
        assert errors == [None] * len(payloads)

    @contextlib.contextmanager
    def open_consumer(self, topic):
        """Yields a consumer that neither joins the group nor commits, the partitions, and their number of messages."""
        settings = {"bootstrap.servers": self.address, "group.id": "db", "enable.auto.commit": False}
        with contextlib.closing(confluent_kafka.Consumer(settings)) as consumer:
            indexes = self.producer.list_topics(topic, timeout=30).topics[topic].partitions
            partitions = [confluent_kafka.TopicPartition(topic, index, 0) for index in indexes]
            yield consumer, partitions, sum(consumer.get_watermark_offsets(entry, 30)[1] for entry in partitions)

    def count_unacknowledged_messages(self):
        with self.open_consumer("matches") as (consumer, partitions, count):
            return count - sum(max(partition.offset, 0) for partition in consumer.committed(partitions, 30))

    def read_messages(self, topic):
        with self.open_consumer(topic) as (consumer, partitions, count):
            consumer.assign(partitions)
            return [
                ReceivedMessage({name: value.decode() for name, value in message.headers()}, message.value())
                for message in consumer.consume(count, 30)
            ]
