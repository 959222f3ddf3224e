# A shorter retention expired edges that came while its command was on its way

**Found by** a tester of [an earlier fix](030-a9-expiry-dropped-a-fresh-edge.md) (a model).

**How it showed.** On real processes, an empty type's retention went from a year to an hour while a client wrote an edge of two hours ago. One of the
two should be refused. In 122 of 300 tries both succeeded, and the edge was gone.

**Cause.** The commit looked at the type without closing it. Closing it had been tried and undone, since a call that stalled then blocked its own
correction, and might land in the end.

**Fix.** The commit closes the type (E5), and a correction opens a stalled rival's fence (E7). The command that does so is also a cutoff for no kind
of time. That expires nothing, but counts as a setting, so the directory refuses the rival's command whenever it comes. In 300 tries, one of the two
was always refused. No format changes, so it holds before `admin finalize` too.

| Option that lost | Why |
|---|---|
| Only open the rival's fence | At level 1 nothing checks that it still stands, and at level 2 any fence of the session passes for it |
| Judge behind the rival's fence | The rival may fail, and open it |
| Refuse the command if the type was written meanwhile | The directory does not know what a commit writes |

**Cost.** One more entry in the directory's log, and writers of that empty type wait for one read of it. If the proxy dies just then, they wait until
its session ends, or until the retention is set again. Of two calls that race, the earlier may now be replayed.

**Tests.** `ShorterRetentionTest`, at both levels, with the broken rules E5c and E7a.
