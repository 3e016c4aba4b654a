# A site with a manual position lost all tracks

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** GGA quality 7 gave `no_own_position`. By the code, so did a constant sentence and an inertial position.

**Cause.** The fix of the [old own position](old-own-position-counts-as-current.md) assumed that only a changing
satellite fix is a position.

**Fix.** Manual and estimated positions count again. A repeated sentence is refused only if its sender has stated a
motion or a second time stamp.

**Test.** `an_estimated_or_manual_position_is_a_fix`, `a_sentence_that_has_always_been_constant_is_the_position_of_a_fixed_site`.

**Cost and limits.** A sentence without a speed that froze before the node started looks like a fixed site. The error
of a receiver's dead reckoning is not modelled.
