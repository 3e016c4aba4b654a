# TLS beyond loopback

Version 0.1.0 served plain HTTP beyond loopback and only warned, so the token and the picture crossed
the network in clear. Nothing here was timed; the choices are about what an operator must do.

| question | option | verdict |
|---|---|---|
| Who signs? | Each node signs its own certificate | A console that fails over needs one browser exception for each replica, and a cross-origin request cannot prompt for one |
| | An authority derived from the network key | No file to keep, but one captured unit could impersonate every root, and each key change would replace every certificate |
| | An authority with its own key (chosen) | One `ca.crt` for every client, and `ca.key` stays ashore |
| What does an upgrade take? | Refuse a file without the two TLS keys | An edit of each generated file, and `root` commands would refuse the file too |
| | Default file names beyond loopback (chosen) | One command and no edit. The names hold the node ID, because installing renames the configuration |
| How is a proxy named? | A flag that allows plain HTTP | It is the old fault behind a switch |
| | The proxy's address (chosen) | The node closes every other connection, so a client cannot bypass the proxy |

The node's refusal alone still leaks the token: a client with an old URL sends it before any answer.
So the client library refuses a token with `http://` beyond loopback, and a configuration may not hand
such a URL to the console. A client that tries anyway gets a 400 that names `https://`.

Certificates do not expire. Units boot with wrong clocks and stay at sea for months, and an expiry is
an outage that nobody is there to repair. The cost is that a lost unit's certificate stays valid for its
own names until the authority is replaced.

`up --hosts` does derive its authority from the key of the run, because launchers exchange nothing and
the token already derives from it. The key is P-256: Ed25519 would derive with no further library, but
browsers do not accept it in certificates. OpenSSL's strict mode accepts the chain
(`tools/check_interfaces.py`).
