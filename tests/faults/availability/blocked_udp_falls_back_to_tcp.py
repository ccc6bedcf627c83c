"""A firewall that starts to drop UDP between regions stops no seal, and raises an alarm until it admits UDP again.

Steps: once every link uses QUIC, block UDP, and seal one round after another until every replica has the alarm. Unblock it.
Promises: G2.
Expected: each round is final in the other region within 5 s. The alarm `udp_blocked` starts and ends, and QUIC returns.

Tags: promise, no_control
"""

import itertools
import time

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until
from link_status import list_transports, require_transport, wait_for_transport

NAMES = (*EU_NAMES, *US_NAMES)


def count_alarms(cluster: Cluster) -> int:
    return sum("UDP" in alarm for name in NAMES for alarm in cluster.get_status(name)["alarms"])


def check_fallback(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 80)
    require_transport(cluster, NAMES, "quic")
    cluster.run_action("network", "--round-trip-ms", 80, "--block-udp")
    deadline = time.monotonic() + 40
    for index in itertools.count():
        cluster.write_updates("eu-1", ("FILL", f"rounds:{index}", 0, "ada"))
        if (replies := cluster.wait_for_replies(["us-1"], ("FINAL", f"rounds:{index}"), ["ada"], 5)) != [["ada"]]:
            return Verdict(False, f"round {index} is not final after 5 s: {replies}")
        if count_alarms(cluster) == len(NAMES):
            break
        if time.monotonic() > deadline:
            return Verdict(False, f"{count_alarms(cluster)} replicas have the alarm after 40 s, expected {len(NAMES)}")
    if (transports := list_transports(cluster, NAMES)) != {"tcp"}:
        return Verdict(False, f"the status shows {transports}, expected only tcp")
    cluster.run_action("network", "--round-trip-ms", 80)
    has_returned = wait_for_transport(cluster, NAMES, "quic")
    has_ended = wait_until(lambda: count_alarms(cluster) == 0, 10)
    summary = f"{index + 1} rounds were final over TCP; QUIC returned: {has_returned}; the alarms ended: {has_ended}"
    return Verdict(has_returned and has_ended, summary)


run_checks(check_fallback)
