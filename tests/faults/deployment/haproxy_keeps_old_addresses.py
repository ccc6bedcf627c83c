"""deploy/haproxy.cfg follows the host names of its replicas to new IP addresses.

Steps: run HAProxy with deploy/haproxy.cfg, of which only ports and the certificate path are replaced. First check:
restart each replica in turn on a new IP address under its old name. Second check: start HAProxy while one replica is
stopped and its name does not resolve. Third check: reload HAProxy, and freeze the replica of an open connection.
CONTROL=1 keeps the addresses and the name, and does not reload.
Promise: C10.
Expected: `TALLY` through HAProxy succeeds within 45 s in the first two. In the third, the connection ends by then.

Tags: hang
"""

import os
import signal

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL, NamedRegion, TlsConnection, start_haproxy, write_haproxy_configuration

TIMEOUT_SECONDS = 45


def wait_for_update(region: NamedRegion, address: str) -> bool:
    def try_update() -> bool:
        return region.execute_command(address, "TALLY", "wins:ada", 1) == "OK"

    return wait_until(lambda: region.cluster.has_exited("haproxy") or try_update(), TIMEOUT_SECONDS) and try_update()


def check_rolling_restart(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    address = write_haproxy_configuration(region)
    start_haproxy(cluster)
    require_equal(wait_for_update(region, address), True, "TALLY through HAProxy before the restart")
    for index, name in enumerate(EU_NAMES):
        cluster.run_latchdb("replica", "check-restart", at=name)
        region.restart_replicas({name: region.ips[name] if IS_CONTROL else f"127.0.0.{21 + index}"})
    require_equal(region.execute_command(region.get_address("eu-1"), "TALLY", "wins:ada", 2), "OK", "direct TALLY")
    has_succeeded = wait_for_update(region, address)
    return Verdict(has_succeeded, f"TALLY within {TIMEOUT_SECONDS} s of a rolling restart: {has_succeeded}")


def check_unresolved_name(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    cluster.kill_replicas("eu-3")
    region.publish_names(*(EU_NAMES if IS_CONTROL else EU_NAMES[:2]))
    address = write_haproxy_configuration(region)
    process = start_haproxy(cluster)
    has_succeeded = wait_for_update(region, address)
    alerts = [line for line in (cluster.directory / "haproxy.log").read_text().splitlines() if "resolve" in line]
    cause = "" if has_succeeded else f", HAProxy's exit status is {process.poll()}: {alerts[0].split(' : ')[-1]}"
    return Verdict(has_succeeded, f"TALLY after a start with one replica down: {has_succeeded}{cause}")


def check_reload(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    address = write_haproxy_configuration(region)
    process = start_haproxy(cluster)
    require_equal(wait_for_update(region, address), True, "TALLY through HAProxy before the reload")
    connection = TlsConnection(address, region, TIMEOUT_SECONDS)
    if not IS_CONTROL:
        start_haproxy(cluster, "reloaded_haproxy", "-sf", process.pid)
    cluster.processes[connection.replica_name].send_signal(signal.SIGSTOP)
    os.waitpid(cluster.processes[connection.replica_name].pid, os.WUNTRACED)
    try:
        reply = connection.execute_command("PING")
    except TimeoutError:
        return Verdict(False, f"after a reload, a client stays on a frozen replica for {TIMEOUT_SECONDS} s")
    except OSError:
        return Verdict(wait_for_update(region, address), "the connection to a frozen replica is closed")
    raise RuntimeError(f"a frozen replica has replied {reply!r}")


run_checks(check_rolling_restart, check_unresolved_name, check_reload)
