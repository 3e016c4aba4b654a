# A console without its shared worker did not fail over

**Found by** CI, as an intermittent timeout of "the console of a radar fails over to a replica when that radar dies".

**Symptom.** The page knew the replicas and showed their saved range, but never got a live picture.

**Cause.** A tab restarted its shared worker from the node that had served the page, and assumed that this node answers. If the worker had crashed or had not loaded, and the node then failed, no feed ran. This is a regression of the shared stream.

The worker did not load because a page's certificate exception in Chromium covers a shared worker's main script, but neither its imports nor its streams. Those succeed only on a connection that the page has left idle. The browser's network log showed `ERR_CERT_AUTHORITY_INVALID` for them.

**Wrong guess.** A first trial loaded only a main script. It passed, and seemed to rule out the certificate.

**Fix.** Each tab loads a worker of its own with the page. The shared worker confirms each connection. Without that confirmation the tab streams from the other nodes on its own worker after 2 s, and tries the shared one again every 2 s. The tests' browser now accepts the certificate for all requests, like one that trusts the authority.

| console | certificate exception | failed failovers |
|---|---|---|
| before | page | 20 of 125 |
| before | browser | 0 of 125 |
| first fix | page | 0 of 125, although the shared worker failed to load in 13 |

**Regression.** The first fix tried again only at a gap of the feed. The independent test of the fix showed that a tab then joined a new shared worker at the start of a partition, and lost its zones. Six tabs on their own workers also took all connections to the returned node. The test now expects the tab to join without a gap; only that test's script covers the six tabs.

**Cost.** One more idle worker for each tab. A tab on its own worker has its own stream, and counts towards the browser's six connections to a host. With an exception in place of a trusted authority, a stream of the shared worker may need retries of 0.5 s each.

**Test.** "a tab whose shared worker does not load fails over, and joins it later", in `web/tests/changes.test.ts`.
