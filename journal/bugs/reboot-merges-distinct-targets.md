# A radar's restart merged targets that it had held apart

- **Found by** the independent fusion test: 12 to 19 of 900 targets, 300 m apart, ended as `merged`. Search seed 500798 shows it too.
- **Cause.** `Store::add_end` gave a source that a reboot ends an empty interval, so that its successor would not count as overlapping it. That also erased the evidence that the radar had held two ended sources together.
- **Fix.** A `Vacancy` keeps its true interval, and states separately that a reboot ended it. An earlier trial took equal empty intervals as overlapping, which misses a source that ended just before the reboot.
- **Test.** `crates/fusion/tests/reboots.rs`. The real case now has no merge and no changed ID.
- **Cost.** None seen: 98 of the search seeds 730000 to 730099 pass before and after, with the same two failures.
