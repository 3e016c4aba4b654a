# Receivers that were cut off raised `going_dark`

**Found by** the independent test of the triggers.

**Symptom.** A transmitting ship raised the alarm while no node that heard it was in contact.

**Cause.** `silent` stands for both causes, and the picture did not say which.

**Fix.** The root state names the absent receiver of a silent transmitter that no node in contact has reported. Such a track begins no episode.

**Test.** `a_silent_transponder_is_unmonitored_only_while_all_its_receivers_are_out_of_contact`, `a_ship_whose_receivers_are_cut_off_does_not_go_dark`.

**Cost.** A ship that does go dark raises its alarm only once a receiver has been back for the duration. A receiver that fails within a minute before a failover is not named, and one that heard the ship only long ago counts.
