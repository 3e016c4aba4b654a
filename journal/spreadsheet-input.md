# Fleet and replay files from spreadsheets

Three inputs gave wrong results with exit code 0.

| input | result in 0.1.0 | cause | now |
|---|---|---|---|
| A quote that is not closed | 2 of 4 nodes written | The `csv` crate accepts any quoting, and has no strict mode | A field that spans lines must be quoted as in RFC 4180, and must not hold a row's worth of delimiters |
| Serial dates | A day played in a second | Every number was Unix seconds | The column as a whole decides |
| A no-break space in an ID | One target became two | Only the ends of a field were trimmed | All white space is one space, and invisible characters are dropped |

Counting quotes was the first idea. It misses two stray quotes that enclose rows, and refuses `12" gun`.

A serial date such as 45322.5 is also a valid second of the day, so its range cannot decide. The median
step between a target's rows does: below 0.009 it is over 100 rows a second as seconds, and above it no
path would play as days. The first version took any span of 1 or more for seconds, and so read dates without a time,
45322 and 45323, as two seconds. It now needs a span of 5. Serial dates whose rows are all over 13 minutes apart and that
span over 5 days are still read as seconds; as days they would give no target either.

Systematic variants of one sample each (separators, encodings, number and date spellings) found no further
silent misread. The rest are refusals that name the cause, or deliberate changes of content.

| file | variants | same result before | after | what was added |
|---|---|---|---|---|
| fleet | 65 | 44 | 44 | |
| replay | 68 | 52 | 57 | slashed dates whose order the file proves; thousands separators |
| scenario | 28 | 19 | 19 | the message names a no-break space |
| radar configuration | 28 | 19 | 20 | keywords in any case; the same message |

"Before" already has the three fixes above.

## Any key as a column

A table of columns had 13 of the keys, and each new key needed a line in it. Deserializing a cell by the
type of its key does not work, because `[feed]` is an internally tagged enum, which serde buffers untyped.
So the names come from serde's field lists, any dotted path passes through, and the spelling of a cell
gives its type, except for file names. The generated text is then parsed like any configuration.
