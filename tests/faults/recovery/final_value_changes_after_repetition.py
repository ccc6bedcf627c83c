"""K6: a logged repetition of a lost update changes no final value.

Steps: write 10 in region eu and 99 in region us, and seal the key. Cut all regions off, and destroy us. Resend the 99
at ap-1, which logs it again. Kill and start eu and ap, with ap-1 cut off from ap-2 and ap-3. Declare us destroyed, and
read `FINAL` at eu-1. Heal, and read it again.
Control: ap-1 is not cut off.
Promise: G3, G5, B12.
Expected: every final answer is 99, which ap-1 acknowledged.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, declare_destroyed, list_alarms, partition_network
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until

AP_NAMES = ("ap-1", "ap-2", "ap-3")


def check_final_values(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,ap,us")
    time.sleep(3)  # Every replica writes its first checkpoint.
    cluster.write_updates("eu-1", ("MAX", "best:ada", 10))
    cluster.write_updates("us-1", ("MAX", "best:ada", 99))
    cluster.write_updates("eu-1", ("SEAL", "best:ada"))
    time.sleep(2)
    cluster.run_action("partition", "eu", "ap", "us")
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    time.sleep(4)
    reply = cluster.execute_command("ap-1", "MAX", "best:ada", 99)
    cluster.kill_replicas(*AP_NAMES, *EU_NAMES)
    if IS_CONTROL:
        cluster.run_action("heal")
    else:
        partition_network(cluster, ["ap-1"], ["ap-2", "ap-3"])
    cluster.start_replicas(*AP_NAMES, *EU_NAMES)
    time.sleep(4)
    declare_destroyed(cluster, US_NAMES, at="eu-1")
    cluster.try_latchdb("replica", "accept-loss", "--yes", "--timeout-seconds", 5, at="eu-1")
    first_value = cluster.execute_command("eu-1", "FINAL", "best:ada", "WAIT", 20_000)
    cluster.run_action("heal")
    wait_until(lambda: cluster.execute_command("eu-1", "FINAL", "best:ada") == 99, 20)
    second_value = cluster.execute_command("eu-1", "FINAL", "best:ada")
    values = {value for value in (first_value, second_value) if isinstance(value, int)}
    return Verdict(
        values == {99} if reply == "OK" else len(values) == 1,
        f"the repetition got {reply!r}; FINAL at eu-1 is {first_value!r}, and then {second_value!r}, expected one "
        f"value; alarms {list_alarms(cluster, EU_NAMES)}",
    )


run_checks(check_final_values)
