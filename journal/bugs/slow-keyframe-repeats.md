# A radar on a slow radio got one keyframe after another

**Found by** the independent client test.

**Symptom.** With 1,000 full marks at 1 Mbit/s, a connected radar never served a global picture again.

**Cause.** The sink kept 8 pictures as bases. A keyframe that took longer was too old to serve, and no base
either.

**Fix.** The sink keeps the last picture that it sent to each node for as long as that transfer may take.

**Test.** `a_radar_serves_global_pictures_after_a_keyframe_of_over_ten_seconds`.

**Cost.** At most one further picture in memory for each slow transfer.

**Later.** A change of the clustering redrew the test, whose scenario passed on only
2 of 10 seeds before that change too. Either the keyframe does not arrive within 54 s, or a picture without marks comes between two
that have them, so that all marks are sent again. Keeping the base of the last delta as well changed nothing.

Two causes of that are fixed, and 19 of 30 seeds now recover in time:

- The sink had no route to a radar that had just started, and then ignored its repeats for the 59 s that the transfer might take.
  An undeliverable reply now ends its request.
- In a short outage of the link, the radar became a sink and answered its own request. That picture replaced its base.

In the 5 traced seeds that still failed, one transfer of 1.2 MB took 40 s or more at 1 Mbit/s. That was [a bug of the mesh](outage-stalls-long-transfer.md).
