# Six console tabs blocked every change and replay

**Found by** the independent test of clients and connectors.

**Symptom.** With six tabs on one node, the banner said GLOBAL, but no change was saved and no replay loaded. Five tabs worked.

**Cause.** Each tab held its own stream, and a browser has six HTTP/1.1 connections to a host for all its tabs.

**Fix.** The live feed runs in a shared worker, and tabs with the same nodes and token share it. A tab acknowledges each frame, so a frozen one queues 30 at most. After 2 s without a frame it connects again, which restarts a worker that has crashed.

**Rejected.** Closing the stream after each picture costs a keyframe a second. A `BroadcastChannel` has no flow control.

**Cost.** Each tab gets a copy of the frame in place of a transfer. The worker outlives a reload while another tab is open, so a change of its messages needs a new worker name.

**Regression.** A tab that was pinned during a partition started a new feed, and lost the marks and zones of the last global picture. Passing them to the new feed missed a tab that joins an existing one, or whose subscription has expired. The worker now keeps them for all its feeds.

**Open.** Tabs share no worker if the browser has none, or if they were opened at different ports of one host. The expected failure is "tabs without a common worker share a stream".

**Test.** "six tabs on one node leave a connection for a change", in `web/tests/changes.test.ts`.
