"""While radar 12 lacks its unit key, `units set` restarts all radars or is refused.

After a refusal the radar gets its key, and the same command must restart both radars.
"""

import re
import time

from regressions.rig import Fleet, poll_until, run_script

SET_ARGUMENTS = "units set radio.rate_mbit_s=5"


def check_settings(fleet: Fleet) -> None:
    def get_boots() -> dict[int, int]:
        """Returns the boot number of each radar, which its sources state."""
        return {
            radar_id: max(
                boot
                for source_radar_id, boot, _ in fleet.wait_for_track(1, radar_id, 100)["sources"]
                if source_radar_id == radar_id
            )
            for radar_id in fleet.radar_ids
        }

    def list_restarted_radars() -> list[int]:
        return [radar_id for radar_id, boot in get_boots().items() if boot != boots[radar_id]]

    fleet.configure_nodes([1], [11, 12])
    config_path = fleet.directory / fleet.get_config_name(12)
    config = config_path.read_text()
    config_path.write_text(re.sub(r"unit_key_file = .*\n", "", config))
    fleet.start_nodes(fleet.get_node_ids())
    fleet.wait_for_radars(1, fleet.radar_ids)
    boots = get_boots()

    exit_code, output = fleet.try_on_node(1, SET_ARGUMENTS)
    if exit_code != 0:
        assert exit_code == 2 and "nodes 12" in output, f"expected a refusal for node 12: {output}"
        time.sleep(60)
        assert not list_restarted_radars(), "a refused setting has restarted a radar"
        fleet.kill_nodes([12])
        config_path.write_text(config)
        fleet.start_nodes([12])
        assert poll_until(list_restarted_radars, 60), "radar 12 does not return with its unit key"
        boots = get_boots()
        is_accepted = poll_until(lambda: fleet.try_on_node(1, SET_ARGUMENTS)[0] == 0, 60)
        assert is_accepted, "the setting is refused although all nodes have their keys"
    have_restarted = poll_until(lambda: list_restarted_radars() == fleet.radar_ids, 90)
    assert have_restarted, f"the setting has restarted only the radars {list_restarted_radars()}"


if __name__ == "__main__":
    run_script(check_settings)
