"""`latchdb cluster start --restore` takes an `s3://` URL.

Steps: take a backup, serve it from a mock of S3 on loopback, and start another cluster from its URL. CONTROL=1 passes the file.
Promise: O15.
Expected: the new cluster has the backup's key.

Tags: promise
"""

import functools
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, run_checks
from resp import parse_address


def check_restore(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    (cluster.directory / "bucket").mkdir()
    cluster.run_latchdb("backup", "bucket/daily.backup", at="eu-1")
    cluster.stop_processes()

    class ObjectHandler(SimpleHTTPRequestHandler):
        def end_headers(self) -> None:
            self.send_header("ETag", '"1"')
            super().end_headers()

    address = cluster.allocate_address()
    handler = functools.partial(ObjectHandler, directory=str(cluster.directory))
    threading.Thread(target=ThreadingHTTPServer(parse_address(address), handler).serve_forever, daemon=True).start()
    cluster.environment = {
        "LATCHDB_CLUSTER_DIRECTORY": str(cluster.directory / "restored"),
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "user",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }
    source = "bucket/daily.backup" if IS_CONTROL else "s3://bucket/daily.backup"
    options = ("--restore", source, "--regions", "eu", "--base-port", cluster.base_port)
    has_started, output = cluster.try_latchdb("cluster", "start", *options)
    return cluster.check_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1) if has_started else Verdict(False, output)


run_checks(check_restore)
