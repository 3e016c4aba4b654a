# The example client sent its token in clear

**Found by** the independent review of the promises.

**Symptom.** `examples/follow_picture.py` sent the token to any `http://` URL.

**Cause.** It lacked the Rust client's check. `urllib` has two more ways out: it repeats ordinary headers
after a redirect, and sends a loopback request to the proxy in `http_proxy`.

**Fix.** The example refuses such a URL, does not pass the token on in a redirect, and uses a proxy only for TLS.

**Tests.** `ExampleClientTest` in `tools/test_documented_usage.py`; both failed before.
