"""`schema rotate` deletes no keyspace that is in use after the clock source of one machine has jumped ahead.

Steps: rotate daily keyspaces with a grace period of one day, and acknowledge an update of today. Advance the clocks of the
machine that runs eu-1 and the command by a day, three times, and run the command after each. CONTROL=1 advances only the wall
clock, and not the monotonic one.
Promise: G13.
Expected: today's update is still readable, since two of the three machines have the right time.

Tags: loss
"""

import re
import struct
import subprocess
import time

from clock_faults import enable_clock_faults
from fault_steps import IS_CONTROL
from harness import BINARY, Cluster, Verdict, run_checks

DAY_SECONDS = 86400


def check_rotation(cluster: Cluster) -> Verdict:
    enable_clock_faults(cluster)
    cluster.start_regions("eu", schema='keyspaces.wins.type = "tally"')
    template_path = cluster.write_file("quests.toml", '[keyspaces."quests_{period}"]\ntype = "tally"')
    arguments = ["schema", "rotate", template_path, "--period=day", "--grace-hours=24"]
    arguments.append(f"--witness-address={cluster.get_address('eu-2')}")
    cluster.run_latchdb(*arguments, at="eu-1")
    key = min(re.findall(r"quests_[\d-]+", cluster.run_latchdb("schema", "show", at="eu-1"))) + ":ada"
    cluster.write_updates("eu-1", ("TALLY", key, "match-1"))
    fault_path = cluster.get_directory("eu-1") / "faults.bin"
    for offset_seconds in (DAY_SECONDS, 2 * DAY_SECONDS, 3 * DAY_SECONDS):
        with fault_path.open("r+b") as file:
            file.write(struct.pack("4q", 0, 0, offset_seconds, 0 if IS_CONTROL else 1000 * offset_seconds))
        time.sleep(1)
        command = [BINARY, *arguments, f"--address={cluster.get_address('eu-1')}"]
        subprocess.run(command, env=cluster.environment | {"FAULT_FILE": str(fault_path)}, check=True)
    reply = cluster.execute_command("eu-2", "ATLEAST", key, 1)
    return Verdict(reply == 1, f"expected 1 for {key}, got {reply}")


run_checks(check_rotation)
