# A browser that blocks site data had no picture

**Found by** the independent test of the console at c7adeaa, find 14.

**Symptom.** NO PICTURE for good, on a single node.

**Cause.** Such a browser starts no shared worker, and the tab's worker avoids the page's node while it waits for one. The test only imitated the setting.

**Fix.** A page without storage uses its own worker. The first guess, `navigator.cookieEnabled`, did not show the setting.

**Test.** `a single node has a picture while the browser's setting blocks site data`.
