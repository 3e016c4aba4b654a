# A rollback to before the first picture issued track IDs again

- **Found by** the independent storage test. A single replica came back with an image from just after `root init`, and IDs 1 to 20 named other targets.
- **Cause.** `Continuity::prepare_base` counted the missing cycles from the last saved picture, and reserved nothing without one.
- **Fix.** `root init` records its time, and a log without a picture reserves the IDs of each cycle since. Without that record, as after `root recover` on empty disks, it counts from 1970. Storage that the running process created reserves nothing.
- **Rejected.** Always counting from 1970 needs no record, but gives every network IDs of 15 digits. Asking the radars fails once they have lost those targets.
- **Test.** `a_disk_from_before_the_first_picture_issues_no_id_again`, in `crates/sim/tests/rollback.rs`.
- **Cost.** One empty file in the archive. The first ID grows by 100,000 for each second between `root init` and the first leader.
