"""Measures the variants in journal/query-latency.md, in thousands of queries a second.

Build one binary as it is, and one with variants.patch. Then run `measure.py BINARY PATCHED_BINARY`.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))
from pinned_cluster import assign_cores, run_command, start_cluster

BINARY, PATCHED_BINARY = sys.argv[1:]
VARIANTS: dict[str, tuple[str, dict[str, str]]] = {
    "unpatched": (BINARY, {}),
    "engine": (PATCHED_BINARY, {}),
    "spin": (PATCHED_BINARY, {"SPIN_US": "50"}),
    "caller": (PATCHED_BINARY, {"CALLER_QUERIES": "512"}),
    "budget": (PATCHED_BINARY, {"CALLER_QUERIES": "512", "CALLER_BUDGET": "512"}),
}
LOADS = [("resp", 12, 250), ("client", 12, 250), ("resp", 48, 250), ("resp", 12, 16), ("resp", 12, 1), ("resp", 240, 1)]

cores = assign_cores(2)
print(*LOADS)
for name, (binary, environment) in VARIANTS.items():
    os.environ.update(environment)
    with tempfile.TemporaryDirectory(dir=".") as directory, start_cluster(binary, Path(directory), cores) as manifest:
        rates = []
        for interface, connection_count, pipeline_length in LOADS:
            output = run_command(
                *["taskset", "-c", cores.generator, PATCHED_BINARY, "bench", "saturate", "--json", "--queries"],
                *[f"--cluster={manifest}", f"--interface={interface}", "--duration-s=2", "--warmup-s=1"],
                *[f"--connections={connection_count}", f"--pipeline={pipeline_length}"],
            )
            rates.append(json.loads(output)["items_per_s"] // 1000)
    print(name, *rates, flush=True)
    for variable in environment:
        del os.environ[variable]
