# `publish` resolved its display only once

**Found by** the independent test of connectors at c7adeaa, find 13.

**Symptom.** No output in 40 s after the name had moved.

**Cause.** The name was resolved with the arguments, and only its first address kept.

**Fix.** Each failure resolves it again, and TCP takes its next address.

**Test.** `a_failure_resolves_the_name_again`.

**UDP.** Nothing refuses a datagram, so a thread resolves that name every 10 s: `a_udp_display_is_followed_to_the_new_address_of_its_name`.
