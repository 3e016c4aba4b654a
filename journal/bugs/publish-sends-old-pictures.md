# After a link outage, a TCP display stayed blank and then got old pictures

**Found by** the independent test of clients and connectors.

**Symptom.** After 30 s of dropped packets, nothing came for 24 s more, and then 44 pictures up to 54 s old.

**Cause.** A write into the kernel's buffer counted as sent, and TCP backs off for up to two minutes.

**Fix.** `TCP_USER_TIMEOUT` closes the connection after 3 s without an acknowledgement. The next one
[resets the display](publish-loses-track-ends.md).

**Test.** `a_display_that_takes_no_data_is_given_up_before_the_send_buffer_is_full`.
