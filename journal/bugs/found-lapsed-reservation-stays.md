# A reservation that lapsed while its proxy changed sessions stayed for ever

**Found by** independent testing (a model), by reading the code. We then showed it in a simulated cluster, and did not try real processes.

**How it showed.** A proxy was cut off from the directory just as it asked for a [reservation](d8-starved-writers.md), and again just as it opened its next session. The reservation then stayed until
that proxy ended, and every write of its rows would have failed.

**Cause.** An expired session's commands join the next one's only once that has a version. The reservation's 10 s ran out in between, so the command that opens it went first.

**Fix.** A transaction whose closure was opened while it waited to close it opens it again. Holding all new commands back behind the old ones would close the whole kind, but a commit's outliers
must travel with the commit. We found no other command that is sent while the one that it undoes is still awaited.

**Cost.** One more command, in that case only.

**Test.** `LapsedReservationTest`.
