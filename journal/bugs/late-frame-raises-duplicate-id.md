# A late frame of a previous boot raised the alarm about a duplicate ID

**Found by** the expected failure `a_late_frame_of_the_previous_boot`, which is now the test.

**Cause.** Any echo of the last 3 s verified a session. So a frame that was delayed across a restart replaced the new session with the old one, and that counted as two running nodes.

**Fix.** A session replaces another only with the echo of a frame that was sent after the other was verified. A node that has ended cannot send that, and a real duplicate answers the next challenge.

**Cost.** A node that restarts within one round trip of its last handshake needs a second one.
