# Healthy radars over 1,000 km from the majority were shown as not watching

**Found by** the independent test of the alignment fixes. With two of three radars at 0° N 0° E, the healthy one had the only alarm.

**Cause.** The distance from the median of the radars was taken as proof of a wrong position.

**Fix.** Distance alone only raises the alarm. A radar that shares tracks, or is within 1,000 km of the leader's configured
position, has none. That position replaces a median which is over 2,000 km from it.

**Tests.** `distant_radars_that_agree_are_watching_without_an_alarm` and
`a_majority_with_a_wrong_position_raises_no_alarm_for_the_radar_near_the_root`.

**Cost.** A radar that is far off from its start is shown as watching the area around its stated position.
