# A source stayed unlisted after a partition healed

- **Found by** the sweep of shipped scenarios: `tour` 600025 had `source_unlisted` until its end.
- **Cause.** A partition had labelled a source with the ID of a transponder's track. The global merge kept that label as the alias of an unpublished track, and `rename_track` moved it to another track. The first one then got no data, so it was never published or relabelled.
- **Fix.** `rename_track` takes no alias from an unpublished track.
- **Test.** `a_rename_takes_no_label_from_a_track_that_is_not_published_yet`.
- **Cost.** The transponder keeps its own track until that one is published.
