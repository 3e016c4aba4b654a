# A link lost its radar if a zone had that name

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** With a zone "Radar 11", `#radar=11` listed two matches and selected nothing.

**Cause and fix.** A link went through the search, which had begun to add names to an ID. It now matches IDs only.

**Test.** "a link selects its radar or track although a zone has that name".
