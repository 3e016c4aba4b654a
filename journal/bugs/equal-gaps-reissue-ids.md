# Two histories with equal gaps issued the same track IDs

**Found by** the independent operator test.

**Symptom.** One station was recovered, that recovery was discarded, and the others resumed after an outage exactly as long as the gap before the recovery. ID 2000006 then named two targets 47 km apart. Two restores that each lacked equally many cycles did the same.

**Cause.** `Continuity::prepare_base` skips 100,000 IDs for each missing cycle. That exceeds what those cycles issued, but not what a lost gap among them has skipped. The lost history may have left no trace, so only a first ID that is a function of the time avoids it.

| option | result |
|---|---|
| 100,000 times the cycles since 1970, after every gap | 15 digits in every network, which officers read and type. Rejected |
| A remainder of the time, or a random skip | Only moves the coincidence. Rejected |
| 100,000 times the cycles since 2026, from the first restore or `root recover` on | 13 digits, and 14 from 2029. An outage of a day already gave 10. Chosen |

**Fix.** A restore and a recovery continue with a time-based ID. So does every later gap, which the size of the next ID shows. No format changes.

**Wrong guess.** A history with short IDs seemed never to reach those of a discarded recovery. The independent test of this fix showed that a radar's label took it there, to the ID after that label, which the discarded history had issued too. Such a label now moves the next ID to the time-based one of the present cycle: `a_time_based_label_of_a_lost_history_skips_all_ids_of_that_history`.

**Tests.** `two_restores_with_equal_gaps_issue_no_id_again` and `an_outage_as_long_as_the_gap_of_a_discarded_recovery_issues_none_of_its_ids`. The second first passed without the fix, because its gaps were not equal. It now tries four durations.

**Open.** A start on a disk image looks like any restart. Two such rollbacks of a majority still collide, in a history with short IDs: `two_rollbacks_with_equal_gaps_issue_no_id_again`. Only the first option would prevent that.
