# Wrong answers in the console

Tried as an officer would use it, the console showed a wrong time, a wrong age or a normal reading in
ordinary mishaps. The faults had four causes.

## One slot for two kinds of picture

Live and replay wrote into the same `picture`, and a replay stopped the live feed. Whatever failed left
the last picture on the chart: another time's tracks in a gap, and after **Live** in an outage a saved
picture in full colour with an age of 0.00 s.

| option | verdict |
|---|---|
| clear the picture on each change of mode | right, but every return to live blanks the chart until a stream has reconnected, and an outage then shows nothing |
| **a slot for each; the shown picture is derived from the mode; the live feed keeps running** | chosen. **Live** shows the last live picture at once, grey and with its age if it is old. It costs a second worker, and the live stream's traffic during a replay |

A replay's slot holds the time that it answers, with a picture or a reason. The time asked for is never
clamped: clamping to the range of whichever replica answered first was the jump back to the moment of a
cut, because a cut-off replica still answers with its old range. The range now comes from the replica
with the newest cycle.

## Nodes asked one after another

Each request waited out a timeout for each hung node before it: 5 s a picture in a replay, and 3 s a
node for a partial live picture.

| option | verdict |
|---|---|
| ask all at once | downloads every picture three times |
| remember the last node that answered | the first request after each hang still waits out the timeout |
| **the last node that answered first, and the next after 200 ms** | chosen. Two hung nodes cost 400 ms once. An answer that takes over 200 ms is requested twice |

The live feed now opens a stream to every node once no picture is on time. On virtual time, the
survivor's partial picture comes within 2 s of the first missed picture, in any position of the list.

It had one cursor for both scopes, and a guard against partial pictures "too far ahead" to keep a wrong
clock from blocking the global ones. The guard needed an earlier global picture, so a page opened in a
partition had none. A cursor for each scope needs no guard.

## A parsed value written back

The speed filter wrote its number back into the field at each key, so `12.` became `12` with the caret
at the start. The cursor stored a position, which a zoom outdates. The state now holds what the officer
gave (the text, the pixel), and the value is derived. The ruler forgot that an end had been a track; it
now follows tracks with the same function as the selection.

## One coverage for two domains

Switching the shading with the domain filter was rejected: with **Surface** hidden, an air radar would
paint the sea dark again. Both layers are always drawn, as a hatch and as dots.

The filled symbol still counts sources, also silent ones. Counting only watching radars would turn
confirmed vessels into "single radar" at the moment of a cut, and that filter would then hide them. The
track's panel counts only the watching ones.

## What the browser showed

- An error message placed before the time field became the form's first element, and every later time
  was refused. It also shrank the slider, and now floats.
- A stale track's label read `19 25 s`. The list of radars opened beneath two other panels, out of view.
- Under FEED LOST the panels kept their colours, and a track stayed "1 s ago". The age now counts on.
- With real roots an hour ahead, the age read 0.00 s: the offset between the clocks is known only to half
  a second. Such an age is now shown as approximate.
- The token form said "not accepted" while the right token was still being checked.
