"""After a `bootstrap` that has failed, the region still refuses updates.

Steps: run `init`, move the three directories away, and start two replicas. `bootstrap` fails, because it needs the third.
Send TALLY. CONTROL=1 omits `bootstrap`.
Promise: O1 ("A new region refuses updates until `bootstrap` has started it").
Expected: the update is refused.

Tags: promise
"""

import shutil
import time

from harness import DEFAULT_SCHEMA, EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL


def check_refusal(cluster: Cluster) -> Verdict:
    cluster.replicas = {name: {"name": name, "region": "eu", "failure_group": name} for name in EU_NAMES}
    topology, schema = cluster.write_restored_topology(*EU_NAMES), cluster.write_file("schema.toml", DEFAULT_SCHEMA)
    cluster.run_latchdb(
        "init", "--topology", topology, "--schema", schema, "--output-directory", "production", "--insecure"
    )
    for name in EU_NAMES:
        cluster.get_directory(name).parent.mkdir(parents=True, exist_ok=True)
        shutil.move(cluster.directory / "production/replicas" / name, cluster.get_directory(name))
    cluster.start_replicas("eu-1", "eu-2")
    require_equal(wait_until(lambda: cluster.get_status("eu-1").get("is_serving"), 20), True, "is_serving at eu-1")
    if not IS_CONTROL:
        has_started = cluster.try_latchdb("bootstrap", "--cluster-directory", "production", "--timeout-seconds", 2)[0]
        require_equal(has_started, False, "success of bootstrap without eu-3")
    time.sleep(3)
    reply = cluster.execute_command("eu-1", "TALLY", "wins:ada", "match-1")
    alarm_count = len(cluster.get_status("eu-1")["alarms"])
    return Verdict(
        reply != "OK",
        f"expected a refusal before the region starts; TALLY replies {reply!r}, with {alarm_count} alarms",
    )


run_checks(check_refusal)
