# Untraced violations under mixed faults (open)

**Found by** the independent check of recorded requests at 21ca39c, on a loaded host. Each showed in one of its 20 recorded runs, none of which lost a saved cycle or a confirmed change.

- Beside key changes and flapping links, 47 tracks of a partition were stale in two pictures, and one source was unlisted.
- With slow scans, stopped feeds and failovers, the `age_cycles` of two stale tracks was outside the checker's bounds for one picture.
- With a stale limit of 15 s and partitions, an aircraft that had been unrecognizable was duplicated for one picture too long.

The check at a7609b9 lost nothing either. It showed a double for one picture, two changed IDs among frequent track breaks, an overloaded head for two cycles in separate radio groups, and one moved ID in each of two runs. One of those also moved at 21ca39c.

Once in 34 runs of the console's tests, a node of `trackmesh up` exited 2 at its start. Its log was deleted, and 96 further starts did not repeat it.

They were not reduced to a test, and no fix was tried.
