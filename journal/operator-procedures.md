# Procedures that can be interrupted

**Problem.** Independent tests of c7adeaa found 15 faults in the `root` commands. Most had one of two forms: a check long
before the change that it guarded, or a state between two steps that a repetition refused. The seeded tests had missed
them, because they ran their own copy of each procedure and not the commands.

## Testing the real steps

| option | result |
|---|---|
| Real processes, killed through `strace` or a proxy on the admin socket | Not built. One trial takes 5 to 95 s in the scripts of those tests, and the one that raced for a window had passed on faulty code. |
| The procedures in a library, behind a `Station` trait | Chosen. The same code runs on the virtual tier. |

Each call of the station and each change of a file is a step. A seed selects the members and a fault: none, a cut, dead
members, damaged history, or a loss of power. The test kills the command after 0, 1, 2 … steps until it ends by itself,
repeats it, runs the `root join` that it prints, and compares every served cycle. The default seeds take about 16 s on
four loaded cores. Seeds 10 to 59 passed too.

Paths, users and the backbone are outside the trait's virtual form, and have tests on real processes.

## The order of a resize

| option | result |
|---|---|
| Joins, then the retirement, as before | Stops a tier that has no voter to spare. |
| Always the retirement first | Safe, but every resize that keeps its stations would save nothing until the operator has run `root join`. |
| The retirement first only without a spare voter | Chosen. |

While a voter has left, one more failure stops the old epoch. A repetition then names the `root join` that brings it back.

## Exit codes

An entry that has been submitted can commit at any later time, so no command can always tell its outcome. `retention`
is the one whose late effect destroys data, and it has a separate code for that case. For the others a repetition is
the remedy either way.
