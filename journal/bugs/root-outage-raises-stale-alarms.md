# A pause of the roots raised false `stale` alarms

**Found by** the independent console test. The first picture after a pause of 6 s had every track stale, because no radar had rejoined.

**Cause.** The alarm counted cycles in which no picture was built.

**Fix.** It needs four successive pictures without data. The control state saves the gaps before the last four, so a new leader decides the same. A fixed silence after each gap was rejected, because with slow disks it would never end.

**Test.** `a_stale_alarm_needs_four_pictures_without_data`.

**Cost.** After an outage, a true alarm is up to three pictures later. At least four bytes in the control state.
