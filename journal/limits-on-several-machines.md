# The promises at the limits, on several machines

**Question.** One host cannot carry `scale` or `capacity`. After the fixes of overload, do they give a double, a ghost, a changed or moved ID, a false age or an untrue end on real processes?
The test bed is that of [the figures](../docs/figures.md): machines of 8 cores, one for each root.
