# A radar that booted alone with its clock ahead blocked its clients

**Found by** the earlier work on [wrong clocks](../wrong-clocks.md). The independent core test found the same cause in a radar whose clock starts in 1970: each boot repeated its scope and its partition IDs, and a mark moved to another vessel.

**Cause.** Without a confirmed time, cycles came from the wall clock alone.

**Fix.** A radar stores its cycle every 5 s, and a replica has its archive. If the clock is unset or behind that cycle, the node counts on from the stored cycle. `time` still shows its clock, and follows it when it is set or steps to a time that fits the cycles. The first time fix therefore no longer expires every track.

Always counting on was rejected. After every ordinary restart out of contact, the cycles would lag by the downtime, and a client that had later ones from another node would wait that long.

Counting on after an apparent downtime of over 10 minutes was tried, and [undone](right-clock-distrusted-after-downtime.md).

**Test.** `a_lone_radar_continues_its_stored_cycles_if_its_clock_is_behind_or_unset`; `a_radar_whose_clock_restarts_in_1970_repeats_no_scope`.

**Open.** A clock that is ahead looks like a downtime. The expected failures are `a_lone_radar_whose_clock_is_minutes_ahead_serves_no_future_cycles` and `a_lone_radar_whose_clock_is_an_hour_ahead_continues_its_stored_cycles`.

**Cost.** One small synced write every 5 s on a radar.
