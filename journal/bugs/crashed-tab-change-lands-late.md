# The change of a crashed tab overwrote later confirmed ones

**Found by** the independent test of the clients.

**Symptom.** A tab crashed while its request was delayed. In a new tab the officer saved a note and cleared it. The old request then set the note.

**Cause.** A pending nonce reached `localStorage` only on `pagehide` or after a reload of the same tab. The pending change of an open tab could be overtaken likewise.

**Fix.** The nonce is in `localStorage` before the request is sent, and any tab cancels it before its own change. That is safe now that [a cancelled change gets 409](duplicated-tab-cancels-change.md). A tab at first queued all its own changes, which [lost some on a reload](console-queue-drops-changes.md).

**Tests.** "a second tab cancels the pending change of a tab that is crashed", "… open", and "a change does not overtake a pending one of the same track". The second replaces a test that required the overtaking. The reload test modelled a crash by clearing `localStorage`, which no crash of a tab does; it now disables further writes.

**Cost and limits.** Tabs that were loaded from different nodes share no storage, so they are ordered only by `expected`, like two officers. A crash of the whole browser can lose a nonce that it has not written to disk.
