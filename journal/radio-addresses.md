# Addresses on a real radio

A sealed frame does not show its sender, so the link cannot learn addresses from authenticated
traffic. A clear-text sender ID would let anyone on the channel redirect a neighbour's unicasts.
Node N therefore has host number N of a configured subnet. This constrains the address plan, and
needs no discovery, table or extra header.

This was decided by reasoning; neither alternative was built.
