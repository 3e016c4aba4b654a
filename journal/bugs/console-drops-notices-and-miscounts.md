# The console dropped notices, and miscounted a watch list

**Found by** the independent test of the console's fixes after c7adeaa.

| symptom | cause | fix | test |
|---|---|---|---|
| "Not confirmed" for a drop vanished after a split of that track, so the officer took the drop for saved | Any saved change superseded the notices of its key, which for a correction is the track | Only a repetition of the request supersedes it | `the notice of a failed drop` |
| Pending marks vanished while the radar's node was down | They were derived from the signal that also states whether the node answers | They come from its last list | `a mark that conflicts with a change ashore` |
| A watch list counted every track as inside | The count applied the filter without the addresses | It applies both | `a watch list counts only` |
| A ship's name matched only the record of the log that set it | Records name tracks by ID | A record also matches the names of its tracks | `the name of a ship in the filter` |
| **Past** refused "2 km", and kept its first position | | It parses units, and follows the marked position | `a distance is in NM`, `the open form of the past` |

**No bug.** The notice of an undo turns into "Saved" when its merge lapses. The API gives the same answer: an undo of a correction that is no longer in force succeeds.
