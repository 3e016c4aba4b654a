# Blocked site data leaves the console blank (open)

**Found by** the independent test of the console's fixes.

**Symptom.** With cookies and site data blocked in Chromium, the page is blank and gives no message.

**Cause.** The first access to `sessionStorage` throws, and nothing catches it.

No fix was tried, and there is no test.
