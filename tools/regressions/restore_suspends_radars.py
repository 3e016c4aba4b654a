"""A radar whose revocation a restore has undone is not admitted without a confirmation.

This is an expected failure: see "Revocation" in docs/known-issues.md.
"""

from regressions.rig import Fleet, poll_until, run_script
from regressions.undistributed_revocation_is_reported import restore_before_revocation


def check_admission(fleet: Fleet) -> None:
    restore_before_revocation(fleet)
    fleet.start_nodes([1])
    fleet.wait_for_history([1])
    fleet.set_partition([])
    # Without this, the token that reads the picture is suspended. It confirms no radar.
    fleet.try_on_node(1, "user confirm")
    is_admitted = poll_until(lambda: 13 in fleet.list_watching_radars(1), 30)
    assert fleet.get_global_picture(1), "the restored root serves no global picture"
    assert not is_admitted, "the revoked radar 13 is watching, and nobody has confirmed it"


if __name__ == "__main__":
    run_script(check_admission)
