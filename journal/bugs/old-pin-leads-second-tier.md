# An old image of a former only member led beside the live tier

**Found by** the comparison of c7adeaa with 4375386, where such a station rejoined.

**Symptom.** A station starts on an image, with its pin, from when it was the only member. It leads, and each cycle has two global pictures.

**Cause.** A replica took nothing from another epoch. For an epoch of several members that is safe, since one image has no majority. The successor knew that the epoch was superseded, and did not say so.

**Fix.** A status to a replica outside the epoch lists the epochs that it has superseded. An only member that hears its own there gives up its vote, answers 503 and names `root join`. After a start it listens before it leads: for 400 ms, or for 3 s while its configuration names a replica that it has not heard.

It does not rejoin by itself, because the daemon may not write the pin. A majority that a recovery left out is not stopped either: that is no old disk, and the operator may want to keep it.

**Wrong guess.** The list first went only to stations that had not been heard in the own epoch for a while. After a quick exchange of the disk, the image then led before it got the list.

**Tests.** `a_machine_image_of_a_former_only_member_saves_and_answers_nothing_beside_its_successor`. `a_machine_image_of_a_discarded_recovery_…` had demanded the second history, and now demands the wait.

**Cost.** A single replica resumes 400 ms later. While the image hears no successor, or only ones of c7adeaa, it still saves.
