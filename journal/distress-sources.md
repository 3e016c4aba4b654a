# Which receiver can end a distress

A fix without distress can mean that the emergency is over, that its receiver missed the message, or that its format has no such field. With the last fix winning, a second receiver hid an emergency in 30 of 30 pictures.

| option | result |
|---|---|
| Send "revoked" apart from "not stated" | Rejected by reading. BaseStation states 0 with every ordinary squawk, so it would revoke an emergency that only CAT021 can state. |
| Hold every distress for a fixed time | Rejected. Each end would be 60 to 300 s late. |
| Keep the state of each source | Chosen. A distress ends at once when the sources that stated it report its end, and needs no new field. |

A source that loses the transmitter cannot report the end. Its statement then lapses as it does within one input, after 60 s of newer fixes, or 300 s for AIS. Holding it for ever would hide the next distress of that transmitter, which must be a new alarm. A new root merge treats the restored picture as one more source, until a node repeats the distress. So it does with the earlier boot of a restarted node, which has forgotten the text of a ship.

**Squawks.** The squawk is the newest of any source, but the flag is held by each. When 7500 or 7600 ended, a source that lagged therefore raised a false `emergency`. Letting the old alarm absorb it was rejected, since that also hides a true emergency that follows a radio failure. An input now drops a flag that its own squawk of the last 60 s explains, and the picture derives `distress` from the squawk.

**Without positions.** A contact of an aircraft states whether its node holds a distress, and counts as a statement of that source. One that no source has repeated for 60 s of contacts lapses. A shorter time was rejected: a receiver that is cut off may be the only one with a field for it.

**A flag without a squawk.** A receiver that decodes no squawk cannot drop the flag itself. Its node now reports when it last got the flag, and the root counts only one that is newer than the last picture with squawk 7500 or 7600. Ignoring flags for 60 s after that squawk needs no field, but would delay a true emergency by as much.
