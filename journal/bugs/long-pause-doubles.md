# A double outlasts the return of paused radars by a cycle or two (open)

**Found by** the fault search, as seed 500630. Its scenario has `exactly_once/double` on 5 of 48 seeds.

**Cause,** in both traced seeds. Another radar had started a second track beside the stale one. When the paused radars resume, their reports
arrive before the request with their ends. One radar's restart joins the second track, while its source from before the pause is still
in the first. Two sources of one radar block the merge. The request arrives after that cycle's association, so the merge comes after the next picture.

**What failed.** A track that has just resumed, and lacks the request of one of its radars, was tested again at the next close. That changed
neither seed, for a reason that was not traced, and is not kept. Its first form selected a track twice in one association, which left tracks without sources.

**Test.** `long_pause::double`, an expected failure.
