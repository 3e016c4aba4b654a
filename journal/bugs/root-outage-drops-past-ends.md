# A partition listed sources that had ended in an earlier one

**Found by** the fault search: `ended_source_listed` in seeds 700061 and 810064.

**Cause in 810064.** A radar repeats the ends of a partition until the global pictures are 10 cycles past its first global reply. After an outage, that reply has the version of the last picture before it, so one new picture was enough. The next partition root started from the old picture.

**Fix.** The 10 cycles count from the cycle of the reply. The test is `the_ends_of_a_long_partition_outlast_the_first_global_picture`.

**Cause in 700061.** The checker was wrong by its own definition. A new root merge answers for the ends since the last change of its partition, but each later change made it answer for all ends of the run again. Here that was a reboot 14 cycles before the merge began. The first step now stays. The test is `a_second_change_of_a_partition_does_not_make_its_root_merge_owe_an_earlier_end`, in which the same ghost under an unchanged root merge still fails.

**Cost.** None.

**Open.** In seed 810273 an end arrived 1 ms after the picture of its cycle, the only root died, and the radar was cut off. The checker takes an `age_cycles` of 0 to mean that the picture held that list. On busy radios, the expected failure of this kind is `one_way_radio_cut::ended_source_listed`.
