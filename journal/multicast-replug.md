# A multicast interface that is replugged

After its interface was deleted and added again, a multicast radio was still deaf 30 s later, and had
logged 235 sends that failed with `No such device`. Broadcast came back by itself. Linux stores an
interface index in both the membership and `IP_MULTICAST_IF`, and a replugged device has a new one. A
multicast feed has the same fault, with no error at all, because it never sends.

Only the last option was built. The others were rejected by reasoning about the kernel.

| option | fault |
|---|---|
| Reopen the sockets after a failed send | A feed never sends |
| Join again every second on the same socket | Entries of removed interfaces stay, and a socket may have 20. With the old index, the join is refused as a duplicate |
| Every second, join on a new socket and then close the old one | If the interface returns under its old index, the close cancels the new membership, every time |
| On a netlink address change, close a socket that holds only the membership, and open another (chosen) | One non-blocking read at most twice a second, and only with multicast |

The receiving sockets never change, so no event loop has to learn a new descriptor.
`tools/check_interfaces.py` replugs 22 times, and once under the same index. `publish` needed nothing but
the choice of its interface, because it opens a new socket after each failure.
