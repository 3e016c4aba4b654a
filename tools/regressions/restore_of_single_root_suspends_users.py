"""As recovery_suspends_users.py, with one root, for which `root restore` begins the epoch."""

from regressions.recovery_suspends_users import check_suspension
from regressions.rig import run_script

if __name__ == "__main__":
    run_script(lambda fleet: check_suspension(fleet, root_ids=[1]))
