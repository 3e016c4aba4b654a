# A cut BaseStation line gave truncated values

**Found by** the independent client test.

**Symptom.** Positions were up to 1,530 m off, and callsigns short.

**Cause.** The end of a datagram counted as a line end.

**Fix.** A line without a line end that stops in a used field is refused with a warning. Joining the parts was
rejected: the format has no checksum, so one lost datagram could give an aircraft another's position.

**Test.** `a_base_station_line_that_is_cut_gives_no_truncated_value`.

**Cost and limits.** A cut line is lost. So is a shortened line without a line end.
