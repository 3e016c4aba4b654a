# The velocity of a distant target was 6% too low

**Found by** a replay of a CAT062 capture 2,500 km from the network.

**Cause.** A change of plane mapped vectors by the axes at the origin. The error is the product of two distances over the
square of the Earth's radius.

**Fix.** Where that exceeds 0.025%, `PlaneTransform` uses the axes at the target.

**Test.** `the_velocity_of_a_distant_target_does_not_depend_on_the_origin_of_a_plane`. The capture was not replayed again.

**Cost.** One comparison for each estimate.
