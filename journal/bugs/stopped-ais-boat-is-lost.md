# An AIS boat that stops can end as lost

**Found by** the independent test of clients and connectors.

**Symptom.** No radar holds a class B boat, and its first fix at rest comes 180 or 185 s after its last one under way. It ends as `lost`,
and returns under a new ID. A class A ship is `lost` after 60 s. One fix at rest before the gap prevents it.

**Cause.** The timeout is six intervals of the last received fix, but the transponder chooses its interval by its present state.

| last fix | its interval | timeout | interval at rest |
|---|---|---|---|
| class A under way | 10 s | 60 s | 180 s, at anchor or moored |
| class B over 2 kn | 30 s | 180 s | 180 s, up to 2 kn |

These intervals agree with the tables of ITU-R M.1371, as [a manufacturer](https://comarsystems.com/support-hub/what-are-ais-reporting-intervals/)
reproduces them. The Recommendation's rule for the change to a longer interval was not available, so it is not established whether a
conforming transponder omits the early fix at rest. A receiver can miss it in any case.

The end follows the documented timeout, and is no silent drop. The new ID still counts against "a target keeps one ID".

**Not fixed.** No change was tried. Until the next fix, the input equals that of a vessel that switches its transponder off, so only a
timeout of over 180 s for every vessel keeps the ID. That would more than triple the time in which a class A ship that goes dark is not
`silent`. Separate timeouts for `silent` and `lost` would avoid that, but would weaken the promise against ghosts.

**Test.** The expected failure is `a_boat_that_stops_between_two_fixes_keeps_its_id`.
