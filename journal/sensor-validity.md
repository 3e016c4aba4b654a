# The validity of sensor input

The independent test of connectors at c7adeaa found fresh tracks between 600 m and 46 km off. In each case a value was used without its
time, its sender or a flag that qualifies it. The options below were compared by reasoning; only the kept ones were built.

## The sender of a radar ID

A declared alignment and a learned correction belong to a radar ID, so the ID must stay with its sender.

| option | verdict |
|---|---|
| A setting that lists the senders | Released configurations would stay wrong. |
| IDs in the sorted order of the senders | The order changes when one is absent. |
| Store the IDs, and never pass one on | A radar with a new address would leave the ID of its node failed for good. |
| Store the IDs, and pass one on after 13 s of silence, as before | Kept. The silence of a stored sender counts from the start of the node. The ID with a declared alignment passes only to [a sender of the same name](bugs/new-address-loses-alignment-and-ids.md). |

A learned correction still passes on with its ID, until the root has learned the new one. Pinning that ID too was rejected: a radar with a new address is more common than another radar that appears as the first stops, and would lose its correction and its track IDs.

## What the decoders ignore

The flags of I048/020, 030 and its expansion field, and I021/040, 140, 145 and 271, were read against asterix-specs. The other rows are from
the decoders' own tables. IEC 61162-1 was not available.

| format | ignored | why |
|---|---|---|
| CAT048 | SPI, XPP, MI, FOE/FRI, RDP, the later extensions of 020; RAD, DOU, MAH, CDM, SUP; L of 070; 080, 100 | None changes a position. V and G already decide whether a code counts |
| CAT048 | 030, but for the altitude codes 12 and 18 | Its use is specific to each radar, and GHO states the tracker's verdict |
| CAT048 | 130, 210, 120, 220, 230, 250, 260, modes 1, 2 and 5 | They add data, and qualify none that is read. The error model stands for 210 |
| CAT034 | RDPC, overload, 060, 070, 090, 100, 110 | RDPR states a renumbering, and 090 is a correction that the radar has applied |
| CAT010 | TCC of other sensors than a primary radar; 091 as an altitude | They measure no slant range. The height is above a local plane, so it only shows an aircraft |
| CAT062 | The QNH flag of 135, and the items that `docs/formats.md` does not list | A barometric altitude is marked as such either way |
| CAT021 | LLC, RC, CL | A listed address is a real target, and the reasons of a suspect position have their own flags |
| CAT021 | 090, ARC | Many stations state 0 for "unknown", and the merge judges a position against the radars |
| AIS | Position accuracy, RAIM | The merge judges a position against the radars |
| NMEA | DOP, satellite counts, the navigational status of RMC | Common receivers always state V there. Status and mode decide |
| MAVLink | The estimator's status, the component ID | Not safe: an estimator that fails while GNSS has a fix, and does not freeze |
