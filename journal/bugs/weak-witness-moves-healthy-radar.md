# A faulty radar counted as confirmed, and a healthy one was moved to fit it

**Found by** the independent test of the alignment fixes, in three scenes. A heading error of 5° moved a healthy radar by
2.5 km, a range scale of 1.03 moved one by 750 m, and two radars with one wrong compass turned one by 10°.

**Cause.** Agreement with any third radar confirmed a witness. But such errors grow with range, so agreement on boats near the
witness shows nothing, and neither does a radar on the same ship. The faulty radar was never searched, as most of its tracks were shared.

**Fix.** An error of the witness's heading or range scale is fitted to the matches. If it explains them, only the tracks that it
would displace count as support. Radars within 400 m of the centre of a rotation count as one. If the transform is a rotation
about the witness that no other radar refutes, the witness gets its inverse.

**What failed.** The scale error first allowed 0.7° of heading beside it. The test then still moved a healthy radar, with
a fitted offset of 490 m across the line of sight at 25 km. The limit is now 2.1°.

**Tests.** `agreement_near_a_radar_does_not_confirm_its_heading`, `agreement_near_a_radar_does_not_confirm_its_range_scale` and
`two_radars_with_one_wrong_compass_do_not_outvote_a_healthy_one`.

**Cost.** A position error stays uncorrected, with an alarm for both radars, if it looks like the range scale of a witness
that is confirmed only near itself.

**Still open.** The bias solver has no range scale, and spreads such an error over the positions of the radars. A scale of 1.05 moved a
healthy radar by 130 m: `a_range_scale_error_within_the_gates_moves_no_healthy_radar`.
