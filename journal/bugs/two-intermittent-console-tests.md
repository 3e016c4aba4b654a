# Two console tests failed intermittently

**Found by** ten runs of the console's tests on a loaded host. Each failed once, and both assumed more than the console promises.

- **"the coverage moves with a drag"** assumed that nothing else redraws a paused replay. The last poll of the closed network panel does, and if that falls into the frame of the drag, the image never slides. A counter showed one further redraw in 40 of 40 runs, and none in 40 on a new page without land. The test now uses such a page.
- **"the page fails over when the leader that serves it dies"** assumed that the first picture comes from the node that served the page. If the page knows the replicas by then, it keeps whichever delivers first. The test now pins the page until its first picture.

The assertions are unchanged.
