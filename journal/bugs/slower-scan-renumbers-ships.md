# A slower scan renumbered ships for three more scans

**Found by** the independent test of the input fixes. It was a regression of `input-gap-refreshes-coasting-track.md`.

**Symptom.** A scan slowed from the configured 1 s to 10 s. Among 40 ships, 44 tracks ended as `lost`, against 24 to 27 before.

**Cause.** The track timeout followed the confirmed scan period, so tracks timed out in each scan until the confirmation.

**Fix.** The timeout is at least 1.5 times the unconfirmed median interval. Freshness still follows the confirmed period.
One run each then gave 29 `lost` ends, against 24 before the regression. Stale rows stay higher: 676 against 292.

**Test.** `no_track_times_out_after_the_second_slower_scan`.

**Cost.** Just after a gap in the input, a track that is no longer mentioned can stay, as stale, for up to 18 s. So a number that is reused
in a second gap passes on its ID, as it did before the confirmed period (`the_second_of_two_feed_gaps`). The input equals that of a slower scan.

**Limit.** The first scan of over three times `scan_period_s` still times tracks out, because nothing announces it
(`no_track_times_out_in_the_first_slower_scan`).
