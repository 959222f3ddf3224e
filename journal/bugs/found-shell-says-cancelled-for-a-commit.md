# The shell said "cancelled" for a write that committed

**Found by** independent testing of the clients (a model).

**How it showed.** Ctrl-C while the rows of `CREATE ... RETURN` printed, or while `:commit` waited for a paused directory, printed "cancelled",
with all of the write stored. An operator would repeat it.

**Cause.** Every interrupt had that one word. The driver only closes the connection, so the outcome is never heard.

**Fix.** Only a statement inside an open transaction is called cancelled, since its transaction can no longer commit. Anything else is
reported as interrupted, with the warning that a write may have been applied.

**What is left.** The shell does not learn whether a statement writes until it ends, so it cannot say more, even once rows have come.

**Cost.** None known.

**Tests.** The shell's session in `terminal.py`, which `DriversTest` runs.
