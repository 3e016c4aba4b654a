# Head loads counted a report twice

**Found by** the fault search, as `loads_unaccounted`, and in search 500,897 once the checker's allowance for one-way splits was removed.

| cause | seeds | state |
|---|---|---|
| The driver's load meter counted a third copy at the same head, because it did not record the second, which the third names | 700,365, cycle 62 | A corrected check. `each_track_counts_once_whatever_the_number_of_parts_and_copies` |
| Overdue tracks went to a second head | 700,112 | [Fixed](small-network-gets-second-head.md) |
| A report arrives and its acknowledgement does not. The mesh or the radar retries until the sink has changed, and the new sink gives it to a head of its own | 500,897; 700,365, cycles 75 and 114; 800,156 | Open: `one_way_split` |

No picture holds a track twice, because the two heads report to different sinks.

## The attempt that failed

A new partition root dropped the reports of its first cycle whose head had not joined it. Seeds 500,897 and 700,365 then passed.

But it cannot know that the last sink has a report, so it also dropped those that nobody had. Of 600 seeds from 800,000, three got a changed ID
that they did not have without the rule (800,107, 800,418 and 800,507), and the last also false coverage. The rule redraws most runs with a
partition, and a later build without it also fails 800,107, so chance is not excluded. `loads_unaccounted` stayed, on 2 seeds against 1, since radars also change to a partition that is
older than their report (800,598). It was undone.
