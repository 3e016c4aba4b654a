# A vessel with a fast clock refused every fix

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** The radar and the node shared a clock that was 20 s ahead. The radar had `no_own_position` for good.

**Cause.** The fix of the [old own position](old-own-position-counts-as-current.md) took the targets' time stamps
for an independent confirmation of the clock.

**Fix.** A fix is delayed only if its sender's lag has grown by 5 s since it agreed with the clock. The lag is measured on
the clock that does not step, with an allowance of 0.1% for drift.

**Test.** `a_fast_clock_of_the_node_and_the_radar_refuses_no_fix`,
`a_forward_step_of_the_clock_of_the_node_and_the_radar_refuses_no_fix`.

**Cost and limits.** A delay that already exists when the node starts is not detected: the sensor's input equals that of a fast clock.
