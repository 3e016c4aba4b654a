# `sensor.sender` rejected its own sender on an IPv6 input

**Found by** the independent connector test.

**Symptom.** No tracks, and `other_sender_only`.

**Cause.** Source addresses were read as IPv4 only.

**Fix.** Both families are read, and a mapped address becomes IPv4.

**Test.** `an_ipv6_socket_gives_the_ipv4_address_of_a_sender`.
