# The console dropped a field that was set back

Found by the independent console test. An officer picked another class and then the original one, while another officer had changed it. The form closed as saved, and nothing was sent.

**Cause.** Fields that equalled the form's base were left out, as if the base were still the saved value.

**Fix.** Every touched field is sent with its condition.

**Test.** `web/tests/changes.test.ts`, "a field that is set back is sent…", which fails without the fix.
