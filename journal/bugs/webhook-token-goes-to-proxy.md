# `notify` sent the token of a local webhook to `http_proxy`

**Found by** the independent test of the connectors at c7adeaa, find 14.

**Symptom.** The proxy got the token and the alarm, and the webhook nothing.

**Cause.** The client of the webhook took the proxy of the environment for every URL.

**Fix.** Plain HTTP on loopback uses none. Other URLs may need one.

**Test.** `a_local_webhook_gets_its_token_in_spite_of_a_proxy`.
