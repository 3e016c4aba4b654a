# A radar on a slow radio got one keyframe after another

**Found by** the independent client test.

**Symptom.** With 1,000 full marks at 1 Mbit/s, a connected radar never served a global picture again.

**Cause.** The sink kept 8 pictures as bases. A keyframe that took longer was too old to serve, and no base
either.

**Fix.** The sink keeps the last picture that it sent to each node for as long as that transfer may take.

**Test.** `a_radar_serves_global_pictures_after_a_keyframe_of_over_ten_seconds`.

**Cost.** At most one further picture in memory for each slow transfer.

**Still open** (`a_slow_keyframe_arrives_on_every_seed`). A change of the clustering redrew the test, whose scenario passed on only
2 of 10 seeds before that change too. Either the keyframe does not arrive within 54 s, or a picture without marks comes between two
that have them, so that all marks are sent again. Its source was not traced. Keeping the base of the last delta as well changed nothing.
