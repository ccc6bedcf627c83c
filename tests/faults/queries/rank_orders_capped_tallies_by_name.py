"""`RANK` gives no rank that depends on events beyond a tally's cap.

Steps: in a `map(tally(3))`, ada wins 3 matches and bob 9. Seal the key. CONTROL=1 has a cap of 100.
Expected: bob has rank 1, or `RANK` gets an error.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_rank(cluster: Cluster) -> Verdict:
    cap = 100 if IS_CONTROL else 3
    cluster.start_regions("eu", schema=f'[keyspaces.board]\ntype = "map(tally({cap}))"\nsealable = true')
    for name, win_count in (("ada", 3), ("bob", 9)):
        cluster.write_updates("eu-1", *[("TALLY", "board:s", f"m{index}", "AT", name) for index in range(win_count)])
    cluster.write_updates("eu-1", ("SEAL", "board:s"))
    reply = cluster.execute_command("eu-1", "RANK", "board:s", "bob", "WAIT", 4000)
    return Verdict(reply is not None and not (isinstance(reply, list) and reply[0] != 1), f"RANK of bob is {reply!r}")


run_checks(check_rank)
