# The console showed the data of an ended session

**Found by** the independent test of the console at c7adeaa, finds 15 and 21 to 23.

**Symptom.** The picture, the audit log and drafts stayed for the next user, under FEED LOST. A logout without a majority looked done. Without the page's node there was no password form.

**Cause.** A refusal only opened the form, the error of a logout was dropped, and only one node was asked for its login.

**Fix.** A refusal removes the picture and closes the log, and another user gets no drafts. The form reports an unconfirmed logout, and asks all replicas. The first version also cleared the tokenless console of a radar that had died, so only a console that has had a token is cleared.

**Test.** `web/tests/users.test.ts`. No test covers the drafts.
