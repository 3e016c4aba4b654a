# Receivers that were cut off raised `going_dark`

**Found by** the independent test of the triggers.

**Symptom.** A transmitting ship raised the alarm while no node that heard it was in contact.

**Cause.** `silent` stands for both causes, and the picture did not say which.

**Reverted fix.** In e3e35677 the root state named the absent receiver of a silent transmitter, and such a track began no episode. The independent test of the sensor fixes then found three missed alarms:

- Two receivers were cut off and the other one returned. Other receivers were searched only when the first was lost.
- A second receiver had restarted, and so the root no longer knew that it had heard the ship. A new leader has the same gap.
- The only receiver was out of contact for 9 s in each 30 s. Each gap restarted the duration.

A missed alarm is worse than a false one. A fix must save all receivers of a transmitter across restarts, and pause the duration during a gap.

**Test.** `a_ship_whose_receivers_are_cut_off`, an expected failure.
