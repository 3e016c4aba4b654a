# One client's change of area cost the others their origins

**Found by** the independent record test.

**Symptom.** A client of a radar changed its `bbox` while a partition healed. Another client then got the healed tracks
without `replaces`, and without a reset.

**Cause.** A radar logs the changes of each picture that it pulls, and the sink adds the whole entry if the picture is
cropped. It did so only for cycles beyond `after`. Since [areas are united](second-area-pulls-whole-pictures.md), a
change of area pulls the same cycle again with that cycle as `after`, and the cropped origins replaced the whole ones.

**Fix.** The sink adds the entry of a cropped picture for any `after`. Keeping the older entry on the radar would not
cover a client that brings its `after` from another node.

**Cost.** The ends and origins of one cycle, at each change of area.

**Test.** `the_pull_of_an_area_logs_the_origins_outside_it_for_any_after`.
