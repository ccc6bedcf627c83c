"""A session whose token has lost updates still reads the keyspaces that survive a region.

Steps: record a win in eu. Cut eu off, write an ordinary key in the same session, and destroy eu. Read both keys in us: before
`declare-destroyed`, after it, and after `accept-loss`. Each query passes on the token of the previous reply.
Promise: G4. Expected: the win is read each time, and the lost key gets `LAGGING`, never nil.

Tags: wrong, no_control
"""

from fault_steps import declare_destroyed
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import cut_off_regions, destroy_regions, list_names, start_spanning_cluster
from resp import Error


def check_session(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    session = cluster.open_session("eu-1")
    require_equal(session.execute_command("TALLY", "wins:ada", 1), "OK", "TALLY")
    cut_off_regions(cluster, "eu")
    require_equal(session.execute_command("MAX", "best:ada", 1), "OK", "MAX")
    token, answers = session.execute_command("SESSION"), []
    for run_step in (
        lambda: destroy_regions(cluster, "eu"),
        lambda: declare_destroyed(cluster, list_names(cluster, "eu"), "us-spanning"),
        lambda: cluster.accept_loss("us-1"),
    ):
        run_step()
        for key in ("wins:ada", "best:ada"):
            reply = cluster.execute_command("us-1", "ATLEAST", key, 1, "AFTER", token)
            answer, token = (reply, token) if isinstance(reply, Error) else reply
            answers.append(answer)
    expected = [1, Error("LAGGING")] * 3
    return Verdict(answers == expected, f"the session reads {answers}, expected {expected}")


run_checks(check_session)
