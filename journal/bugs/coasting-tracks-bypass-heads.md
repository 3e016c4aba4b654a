# Coasting tracks bypassed the heads

- **Found by** the expected failure `radar_outages`, as `balance/headless_tracks`. It needs no fault: slow scans that miss a target suffice.
- **Cause.** The root asks for a track that lacks data. The radar took the second request in a row as proof that the detour had failed,
  and combined the track itself for as long as it coasted.
- **Fix.** A track that was coasting makes no last attempt. It still takes the detour to a head.
- **Test.** `coasting_tracks_do_not_bypass_the_head`. In 60 seeds of `radar_outages`, the kind fell from 37 to 0, and no other kind changed by over one seed.
- **Cost.** There, 2% more radio bytes, and a median track age of 49 ms instead of 47.
