# An early read assumed that V is at most R

**Found by** independent testing of transactions (a model).

**How it showed.** On a proxy with a queue for admission that stood still for a moment, one statement read one vertex after a write and
another before it.

**Cause.** A statement asks for its version R, waits for admission, and then takes the newest known version V. R can meanwhile be on its way
from the thread that keeps the directory's session, while a later tick has already raised V. The early answers were kept as of V, the later
reads were made at the older R, and the recheck was skipped because R was not above V.

**Fix.** `EarlyReads` refuses an R below V, and the statement runs again at R. Taking V before asking for R would also do, but a statement
that had queued would then start from an old V, and be rechecked or refused as a short write far more often. A short write needs no change:
its premises are checked against everything after its own snapshot.

**Cost.** One more run of a statement in that race. Not measured.

**Tests.** `LateHandOffTest` gives a simulated proxy a second thread that hears late, and broken rule T7v removes the check. It failed before
the fix. Its first version passed without the fix: a keep-alive tick had come between the refresh and the admission, and the proxy offers no
V while its routing is behind its latest tick. The random simulation still has one thread for each proxy, which is why it never met this.
