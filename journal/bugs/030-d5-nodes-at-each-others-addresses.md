# Nodes that returned at each other's addresses stayed unreachable

The tester of files, a model, restarted two storage nodes so that each got the other's IP address, while their names gave the old ones for
five more seconds. Peers connected to the wrong node in that time. It ignored their messages, the connections never broke, and so no name
was looked up again.

## Fix

The side that dials now begins with the address that it meant. A storage node hangs up unless it advertises that address. A member of the
directory hangs up if it is another member's; clients may know members by other names. The next send looks the name up again. The check is
in the transport, so it covers every kind of link, and no message reaches the wrong process first.

The report proposed naming the node and its process. That would have needed a change in each of some twenty users of links, several of
which know only an address.

The frame is always written at level 2. Release 0.3.0 passes over frames of a level that it does not know, so the check works before
`admin finalize`, between any two processes that have the new build. It costs one small frame for each connection, and no round trip.

## Test

`NettyNetworkTest.aNameThatStillLeadsToAnotherProcessIsLookedUpAgain`.

On real processes, with all six nodes at each other's addresses and names 8 s late, 0.3.0 still failed 24 of 24 writes 51 s after the names
were right. With the fix nothing failed at the first look, after 10 s. With only two nodes swapped, my one run of 0.3.0 did not show the bug.
