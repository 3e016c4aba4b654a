# The console offered unsaved times

Found by the independent console test. In a gap of 7 s, Previous and Next led to unsaved times.

**Cause.** The timeline does not list gaps of up to 10 s.

**Fix.** The page probes the neighbouring cycles with a tiny box, about a dozen requests at most.

**Test.** `web/tests/readings.test.ts`, "a short gap offers the saved times…", which fails without the fix.
