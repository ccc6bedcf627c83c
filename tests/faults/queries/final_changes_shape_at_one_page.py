"""`FINAL` without `CURSOR` never replies with a cursor, which a client would read as a member.

Steps: seal a set of 1,001 members. CONTROL=1 has 1,000.
Expected: all the members, or an error.

Tags: wrong
"""

from harness import Cluster, Verdict, run_checks
from mock_environment import IS_CONTROL


def check_shape(cluster: Cluster) -> Verdict:
    member_count = 1000 if IS_CONTROL else 1001
    cluster.start_regions("eu", schema='[keyspaces.badges]\ntype = "set"\nsealable = true')
    cluster.open_session("eu-1").execute_pipeline([("SADD", "badges:a", f"m{index}") for index in range(member_count)])
    cluster.write_updates("eu-1", ("SEAL", "badges:a"))
    reply = cluster.execute_command("eu-1", "FINAL", "badges:a", "WAIT", 4000)
    if not isinstance(reply, list):
        return Verdict(reply is not None, f"FINAL is {reply!r}")
    return Verdict(len(reply) == member_count, f"FINAL has {len(reply)} elements, expected {member_count}")


run_checks(check_shape)
