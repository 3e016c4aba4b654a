"""A session expires on a root that is isolated from the majority, while a newer one stays valid.

The roots first run under libfaketime, almost 24 hours behind, and issue the session. They then
restart on the true time. The clock of the host is not changed.
"""

import time

from regressions.rig import Fleet, check_precondition, run_script, wait_until

SESSION_LIFETIME_S = 24 * 3600
REMAINING_LIFETIME_S = 60
FAKETIME_PREFIX = (
    "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME_DONT_FAKE_MONOTONIC=1 "
    f"FAKETIME=-{SESSION_LIFETIME_S - REMAINING_LIFETIME_S}"
)


def check_session_expiry(fleet: Fleet) -> None:
    def create_session() -> tuple[str, int]:
        status, body = fleet.send_login(1, "anna")
        check_precondition(status == 200, f"the login got {status}: {body}")
        return body["token"], body["expiry_cycle"]

    def get_partial_cycle(token: str) -> int:
        status, picture = fleet.send_request(3, "GET", "/v1/picture", token=token)
        return int(picture["cycle"]) if status == 200 and picture["scope"] != "global" else 0

    fleet.configure_nodes([1, 2, 3], [11])
    fleet.start_nodes(fleet.root_ids, FAKETIME_PREFIX)
    fleet.wait_for_history(fleet.root_ids)
    fleet.add_user("anna")
    old_token, expiry_cycle = create_session()
    check_precondition(expiry_cycle < time.time() + 3600, "libfaketime has no effect")
    fleet.kill_nodes(fleet.root_ids)
    fleet.start_nodes(fleet.get_node_ids())
    fleet.wait_for_history(fleet.root_ids)
    fleet.wait_for_radars(3, [11])
    new_token, _ = create_session()
    time.sleep(2)

    fleet.set_partition([3, 11])
    wait_until(lambda: get_partial_cycle(new_token), "a partial picture on root 3")
    check_precondition(get_partial_cycle(old_token), "the old session is invalid before its expiry")
    wait_until(lambda: get_partial_cycle(new_token) > expiry_cycle + 1, f"cycle {expiry_cycle}")
    status = fleet.send_request(3, "GET", "/v1/picture", token=old_token)[0]
    assert status == 401, f"the session that expired in cycle {expiry_cycle} got {status}"


if __name__ == "__main__":
    run_script(check_session_expiry)
