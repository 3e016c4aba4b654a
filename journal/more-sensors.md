# Monoradars, TLL, TTD, MAVLink and serial ports

## The problem

Coastal and air radars send CAT048 or CAT010, ADS-B stations CAT021, many ship radars TLL or TTD on a serial line, and a drone
knows its position from MAVLink. None could be connected, and a boat with only AIS could not be a node.
[The input path](sensor-input.md) needed a decoder for each, and three new statements: a site, an unknown velocity and a plot.

## Decisions

Only the kept options were built.

| question | rejected | kept |
|---|---|---|
| An ASTERIX library | One that is generated from the specifications, for every edition: the few items that are read have one layout in all of them, and CI has no time for the build. | Four more profiles for the existing `Fields`. |
| Plots | Tracking them: a tracker is a product of its own. A fault for every plot: a radar with a tracker also sends the plots that it cannot associate. A fault only until the first track: a tracker that fails would leave an empty, healthy sky. | A fault after 60 s of plots without a track. A quiet sea with clutter has it too, and then claims no coverage. |
| The position in I048/042 | Its projection is specific to the radar. | I048/040, with the slant range corrected on a sphere. At 20 km and FL 330 that is 2,224 m, and agrees with pymap3d to 3 m. |
| A garbled Mode C reply | No correction in that scan: the track would jump by those 2 km, and become a new source. | The last altitude of the track. |
| The site in I034/120 | Always: it is one scan old on a ship. Never: the public capture has several radars in one file, and each would be drawn around one point. | Unless the feed's own position is within 2 km, or `source` names the radar. |
| The velocity of TLL | Zero with a large sigma: the console would show a moving ship at rest. A Kalman filter: it needs a process noise for a target of unknown kind. | A line through 15 s of positions, from the third on. |
| A radar that sends TTM, TTD and TLL | All of them: each update would replace a stated velocity with an estimated one. | The best sentence of each device, for 30 s. |
| MAVLink frames | The `mavlink` crate, which generates every message of a dialect for the one that is read. | A search for message 33 with its checksum. The lengths of other frames are not trusted, so noise costs no frame. |
| A host name | Resolved in the event loop: a dead name server would stop the node for seconds. Only at the start: a radar with DHCP moves. | A thread for each query, after every address of the last answer has failed. |
| A node with only AIS | A third role. | A radar whose lists are empty and name no domain. It relays, can be a head and has a unit track, with no change to the node. |

An AIS transponder sends its own GNSS fixes on the same wire, and a serial port has one reader. So a receiver whose `input`
repeats an NMEA input of the feed gets a copy of its bytes.

## Wrong guesses

- That a range of 0 suits a node without a radar. In a radio message it means "no position", and the first run listed the node
  as unlocated. It has 1 m.
- That the residual over the spread of the times bounds the error of a fitted velocity. In a standard turn at 150 m/s the
  error was 32 m/s and the sigma 4. The lag of a line behind a parabola is 3 to 6 times the residual over the mean age.

## Against tshark 4.0.17

`tools/check_captures.py` compares every value that is read, in the 11 sample files of CroatiaControlLtd/asterix and
hpuhr/jASTERIX: all 172 records are equal. One of them is CAT021 0.26, which tshark lacks and libasterix reads. Both programs refuse the
Sensis variant of CAT010. Two differences are deliberate:

| item | tshark | Trackmesh |
|---|---|---|
| I010/202 | 1/16 m/s | 1/4 m/s. The sample has −2 there and 0.45 m/s in I010/200, which is therefore preferred. |
| I048/090 | unsigned | signed, as edition 1.32 states. |

No recording or encoding library of TTD was found, and IEC 61162-1 was not at hand. A test vector of RISCfuture/SwiftNMEA
decodes to the values that it states.

## Left out

ASTERIX over TCP or HDLC, CAT001, CAT020, CAT240, CAT021 before 0.26, the Mode S address of I048/220, the accuracies of
I048/210 and I010/500, own position from VDO, and MAVLink signatures.
