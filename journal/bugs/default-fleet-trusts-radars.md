# By default any radar could write the log of the roots

**Found by** the review of the journal at c7adeaa, row 2.

**Symptom.** Unit keys were an option, and roots required a MAC only after the first `units change-key`.

**Cause.** The group key was the only evidence that all roots had the fleet key.

**Fix.** `fleet` issues unit keys by default, and states that fact for a new fleet as `authenticate_roots`. An automatic first key change
was rejected: it waits for the reports of radars, which a captured one can forge or withhold. Requiring the MAC whenever a root has the key
would split the roots of c7adeaa in an upgrade.

**Test.** `a_new_fleet_gives_no_radar_the_means_of_a_root`, `an_authenticated_root_requires_a_mac_before_any_group_key`.

**Cost.** 13 bytes for each message between roots. c7adeaa refuses the new key in a configuration.
