# A partition reopened acknowledged distress alarms

**Found by** the independent test of the console at c7adeaa, find 8.

**Symptom.** A radar that was left alone showed four acknowledged beacons as new alarms, which nobody could acknowledge.

**Cause.** The first pictures of a partition lack tracks. That ended each signal, and its return was a new one.

**Fix.** In a partial picture, the absence of its track does not end an acknowledged signal, unless the partition's root lists that signal. The first version lacked this exception, so a crew missed the return of a signal outside its box.

**Test.** `an_acknowledged_signal_raises_no_alarm_in_a_partition_that_hears_it_late`, `a_node_that_fetches_no_tile_of_an_acknowledged_signal_has_an_alarm_for_its_return`.
