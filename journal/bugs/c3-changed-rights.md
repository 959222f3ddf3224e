# Changed rights did not reach open transactions

**Found by** independent testing under stress, of the clients, and of suspected losses (models).

**How it showed.** On a quiet proxy, a user committed 700 ms after being dropped. A scan went on to its end after its user had lost the
label, rows that had been set aside were sent to a dropped user, and a statement that had set its own password was never checked again.

**Cause.** Rights were checked when a read was opened, against a catalog that moved only when some statement asked for a version.

**Fix.** A transaction's `Clearance` remembers the labels, types and role that it has needed, and holds each new catalog against them: at
every checkpoint, before every row, and before and after the prepare. Only the transaction's own committed change of its user is excused.

The first idea was shorter keep-alive ticks. That would not cover a proxy that was paused or is cut off, which hears no ticks and would go on
streaming, or send a commit as soon as it woke. So `RightsWatch` goes by the age of its news: if neither the transaction nor its thread has
heard from the directory in 150 ms, it asks, and waits.

**Cost.** With users, a transaction older than 150 ms makes up to one more round trip to the directory every 150 ms, shared by its thread. While
the directory is out of reach its rows stop, and after 20 s it fails as retryable, where a running read used to finish. A cluster without users
never waits, and its open transactions meet the first user at the proxy's next tick. Speed was not measured.

**Tests.** `ChangedRightsTest`, and `BoltSessionTest` for rows that were set aside. Both failed before the fix.
