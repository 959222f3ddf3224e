# A large command flooded a slow link to the directory

**Found by** independent testing of the operator's tools (a model).

**How it showed.** A restore with a catalog of 511 KB, over 10 Mbit/s to the directory, sent 27 MB and gave up after 20 s. The new cluster
had taken the schema, and had to be discarded.

**Cause.** Each tick of work carries all unanswered commands. One was late after a few milliseconds whatever its size, and was then sent to
every member at least every 30 ms. Ticks for versions waited behind the copies. Replies had [the same fault](d5-leader-lacks-a-signal.md).

**Fix.** `TickLane` gives a tick 1 ms for each KB of commands beyond 4 KiB before it is late or another joins it. Resends then back off to
eight times that. Both stop at 5 s, the life of a deadline (W16). It holds for every kind of command. Smaller ticks are timed as before, and
a new leader is still sent the work at once.

**What was dropped.** Skipping a connection that has a backlog: the socket's buffers hide megabytes of it.

**Cost.** A large tick that is really lost is repeated later, by up to 5 s, and that proxy's commits wait with it. An idle proxy may notice a
silent leader only at its next keep-alive, 200 ms on. Each command is encoded once more, to measure it.

**Still open.** A command that needs over 5 s to reach the leader misses its deadline every time (W16). The same restore at 0.5 Mbit/s failed after 28 s, and loaded
nothing. A longer deadline would put off every "outcome unknown" by as much, and sending a command in parts has not been tried.

**Tests.** `LargeCommandTest`. Without the fix, its two tests that count the copies of a large command fail. Its last is expected to fail.
