"""Measures the variants in journal/threading.md on a cluster of three replicas.

Apply variants.patch, and build one binary with each allocator. Then run
`measure.py SYSTEM_BINARY MIMALLOC_BINARY cpu|mixed|runtimes`.
"""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from ssl import create_default_context
from typing import Any

SYSTEM_BINARY, MIMALLOC_BINARY, MODE = sys.argv[1:]
Manifest = dict[str, Any]
WORKLOADS = {
    "peak": "run --rate 300000",
    "batched": "saturate --connections 12",
    "single": "saturate --interface resp --connections 300 --pipeline 1",
}


def run_command(command: str, env: dict[str, str] | None = None) -> str:
    return str(subprocess.run(command.split(), check=True, capture_output=True, text=True, env=env).stdout)


@contextlib.contextmanager
def start_cluster(variant: str) -> Iterator[tuple[str, Manifest]]:
    binary = MIMALLOC_BINARY if variant == "mimalloc" else SYSTEM_BINARY
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "schema.toml").write_text(run_command(f"{binary} bench schema"))
        options = f"--directory {directory}/c --schema {directory}/schema.toml --no-proxy"
        options += " --set limits.network_threads=1" + (" --tls" if variant == "tls" else "")
        run_command(f"{binary} cluster start {options}", env=os.environ | {variant.upper(): "1"})
        try:
            yield f"{directory}/c/cluster.json", json.loads(Path(directory, "c/cluster.json").read_text())
        finally:
            run_command(f"{binary} cluster stop --directory {directory}/c")


def measure_cpu(variant: str, workload: str) -> str:
    """Returns the CPU time of all replicas per acknowledged update, by thread."""
    with start_cluster(variant) as (manifest_path, manifest):
        options = f"--cluster {manifest_path} --duration-s 4 --warmup-s 1"
        scheme, context, headers = "http", None, {}
        if variant == "tls":
            options += f" --ca-file {manifest['ca_file']} --token-file {manifest['token_file']}"
            scheme, context = "https", create_default_context(cafile=manifest["ca_file"])
            headers = {"Authorization": f"Bearer {Path(manifest['token_file']).read_text().strip()}"}
        run_command(f"{MIMALLOC_BINARY} bench {WORKLOADS[workload]} {options}")
        nanoseconds: Counter[str] = Counter()
        update_count = resident_kib = 0
        for replica in manifest["replicas"]:
            for task in Path(f"/proc/{replica['pid']}/task").iterdir():
                nanoseconds[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
            resident_kib += int(Path(f"/proc/{replica['pid']}/status").read_text().split("VmHWM:")[1].split()[0])
            request = urllib.request.Request(f"{scheme}://{replica['http_address']}/status", headers=headers)
            update_count += json.load(urllib.request.urlopen(request, context=context))["counters"][
                "acknowledged_updates"
            ]
    costs = " ".join(f"{name}={nanoseconds[name] / update_count:.0f}" for name in ["engine", "client", "peer", "log"])
    return f"updates/s={update_count // 5} ns/update: {costs} peak_rss_mib={resident_kib // 3072}"


def connect_socket(manifest: Manifest) -> socket.socket:
    host, port = manifest["replicas"][0]["resp_address"].split(":")
    return socket.create_connection((host, int(port)))


def measure_mixed(variant: str) -> str:
    """Times one pipeline that alternates updates and queries of random keys."""
    keys = [random.randrange(1_000_000) for _ in range(10_000)]
    commands = [f"{'ATLEAST' if index % 2 else 'TALLY'} wins:{key} 2\r\n" for index, key in enumerate(keys)]
    with start_cluster(variant) as (_, manifest), connect_socket(manifest) as connection:
        start = time.monotonic()
        connection.sendall(f"SESSION NEW\r\n{''.join(commands)}QUIT\r\n".encode())
        replies = connection.makefile("rb").readlines()
        assert replies.count(b"+OK\r\n") == len(commands) // 2 + 2
        return f"commands/s={len(commands) / (time.monotonic() - start):.0f}"


def measure_commit(variant: str) -> str:
    """Returns the mean time from submission to commit while 10,000 connections saturate one replica."""
    with start_cluster(variant) as (_, manifest):
        replica = manifest["replicas"][0]
        port = replica["resp_address"].split(":")[1]
        load = f"redis-benchmark -p {port} -c 10000 -n 200000 -r 1000000 --threads 4 --csv MAX best:__rand_int__ 1"
        rate = run_command(load).splitlines()[-1].split(",")[1]
        lines = urllib.request.urlopen(f"http://{replica['http_address']}/metrics").read().decode().splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines)
    total, count = (metrics[f'latchdb_request_duration_seconds_{name}{{kind="updates"}}'] for name in ["sum", "count"])
    return f"updates/s={rate} commit_ms={1000 * float(total) / float(count):.1f}"


for _ in range(3):
    if MODE == "cpu":
        for workload_name in WORKLOADS:
            # The RESP load generator has no TLS.
            for variant_name in ["default", "mimalloc", "direct_writes"] + ["tls"] * (workload_name != "single"):
                print(workload_name, variant_name, measure_cpu(variant_name, workload_name), flush=True)
    elif MODE == "runtimes":
        for variant_name in ["default", "shared_runtime"]:
            print(variant_name, measure_commit(variant_name), measure_cpu(variant_name, "peak"), flush=True)
    else:
        for variant_name in ["default", "pipeline_barrier"]:
            print(variant_name, measure_mixed(variant_name), flush=True)
