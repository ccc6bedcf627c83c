"""An HTTP feed delivers its events through nginx with default proxy settings.

Steps: proxy one replica with only `proxy_pass` and the unchanged `Host` that docs/security.md asks for. Open a feed, and
fire one prize. CONTROL=1 adds `proxy_buffering off`, as the response header `X-Accel-Buffering: no` would.
Promise: C13.
Expected: the event arrives within 60 s.
nginx is `$NGINX_BINARY`, or `nginx` on the PATH.

Tags: hang
"""

import contextlib
import os
import shutil
import socket
import subprocess
import time

from harness import FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL
from resp import parse_address

TIMEOUT_SECONDS = 60


def start_nginx(cluster: Cluster, address: str) -> None:
    binary = os.environ.get("NGINX_BINARY") or shutil.which("nginx")
    require_equal(binary is not None, True, "nginx on the PATH or in NGINX_BINARY")
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    text = f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off; {" ".join(f"{module}_temp_path temporary;" for module in modules)}
            server {{
                listen {address};
                location / {{
                    proxy_pass http://{cluster.replicas["eu-1"]["http_address"]};
                    proxy_set_header Host $http_host;
                    {"proxy_buffering off;" if IS_CONTROL else ""}
                }}
            }}
        }}"""
    command = [binary, "-e", "stderr", "-p", cluster.directory, "-c", cluster.write_file("nginx.conf", text)]
    cluster.processes["nginx"] = subprocess.Popen(command)
    require_equal(wait_until((cluster.directory / "nginx.pid").exists, 20), True, "the start of nginx")


def check_proxied_feed(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    address = cluster.allocate_address()
    start_nginx(cluster, address)
    consumer = socket.create_connection(parse_address(address), timeout=1)
    consumer.sendall(f"GET /v1/feeds/prize/payer?after=new HTTP/1.1\r\nHost: {address}\r\n\r\n".encode())
    time.sleep(1)
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    start_time, response = time.monotonic(), bytearray()

    def read_event() -> bool:
        with contextlib.suppress(TimeoutError):
            response.extend(consumer.recv(65536))
        return b"wins:ada" in response

    has_arrived = wait_until(read_event, TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    return Verdict(
        has_arrived, f"the event has arrived: {has_arrived}, with {len(response)} bytes after {seconds:.1f} s"
    )


run_checks(check_proxied_feed)
