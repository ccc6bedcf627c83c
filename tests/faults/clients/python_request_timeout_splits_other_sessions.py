"""In a region cut, the request timeout of one Python session does not move the other sessions across the cut.

Steps: a client with `request_timeout_seconds=3` lists the replicas of eu, and then those of us. Cut the regions apart. No replica
fails. Session `local` raises a `max`, and seals a leaderboard. Another session sends three late scores for it, each of which waits
for finality until the timeout. `local` then raises its value again, and asks for the threshold.
CONTROL=1 uses a timeout of 4.5 s, within which the replica replies that seals wait.
Promises: G14; docs/python-client.md#options ("A request leaves a region that answers only after two failures of its own there").
Expected: the threshold of `local` is answered during the cut.

Tags: hang
"""

import contextlib

from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, import_client, require_equal, run_checks

latchdb = import_client()


def check_local_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    for name in cluster.replicas:
        retry_update(cluster, name, "MAX", f"best:{name}", 1)
    addresses = [cluster.get_address(name) for name in EU_NAMES + US_NAMES]
    with latchdb.Client(addresses, latchdb.ClientOptions(request_timeout_seconds=4.5 if IS_CONTROL else 3)) as client:
        cluster.run_action("partition", "eu", "us")
        local, other = client.create_session(), client.create_session()
        local.raise_max("best:ada", 1)
        local.submit_update(latchdb.Seal("best:closed"))
        require_equal(local.check_at_least("best:ada", 1), latchdb.YES, "the first threshold of the local session")
        for _ in EU_NAMES:
            with contextlib.suppress(latchdb.UnknownOutcomeError):
                other.raise_max("best:closed", 900)
        local.raise_max("best:ada", 2)
        try:
            answer = type(local.check_at_least("best:ada", 2)).__name__
        except latchdb.CommandError as error:
            answer = error.code
    return Verdict(answer == "Yes", f"ATLEAST best:ada 2 gives {answer}, expected Yes")


run_checks(check_local_session)
