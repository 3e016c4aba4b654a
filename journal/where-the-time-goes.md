# Where the time goes

## The question for several machines

On one host of 32 cores, the radars, five roots and the clients of `scale` take each other's cores, so
its track age measures the host. What are the phases of `reference`, `scale` and `capacity` when each
root has a machine of its own, and which phase is furthest from its limit?
