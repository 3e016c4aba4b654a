# A partition root with an old picture learned the labels late

**Found by** the fault search: `not_watching` in seed 184.

**Cause.** The root started from a picture that was 60 cycles old, and took it for the labels of a radar. Only a digest corrects that, and a reply has none while a binding is newer than the last picture. That lasted 3 cycles.

**Fix.** A radar whose labels are over 10 cycles newer than that picture is asked for all of them at once.

**Test.** `a_partition_root_with_an_old_picture_asks_for_all_labels_at_once`.

**Cost.** A full upload, which the digest nearly always caused anyway.

**Open.** A radar whose requests do not arrive is not watching either, as in seed 810041 while most roots are jammed. The expected failure is `one_way_radio_cut::not_watching`.
