"""As retire_lists_lost_changes.py, but the first epoch is retired and the recovered one is kept."""

from regressions.retire_lists_lost_changes import check_retirement
from regressions.rig import run_script

if __name__ == "__main__":
    run_script(lambda fleet: check_retirement(fleet, retired_root_id=2))
