# Changes of the catalog left their idempotency key free

**Found by** the tester of clients (a model).

**How it showed.** A repeat of "keep 30 days" under its key undid a later "keep 365 days", as in 0.3.0. Schema commands were repeated too.

**Cause.** Only the write set decided whether the key's record was written.

**Fix.** A change in the draft does too, and since [a later fix](030-found-commands-left-their-key-free.md) any command. The record is a write like any
other, which the draft's command decides (C7). A constraint's build may take hours, and a key's fence would abort an earlier prepare, so for
those it is prepared last (W9).

A second tester found that this left out a schema command with nothing to do, such as `DROP INDEX IF EXISTS`. That now counts too.

**Cost.** Such a transaction needs its key's partition to take writes.

**Open.** A lone constraint under a key is built tentatively, so its build ends with the transaction, where 0.3.0 went on with it. One that takes
longer than the timeout is never built. The other orders each make the key lie, which is worse:

| Option | Why it lost |
|---|---|
| Use the key up with the declaration | A build that then meets duplicates leaves no constraint, and its repeat is told "already applied" |
| Declare, build, and then use the key up | A build that outlasts its transaction leaves the key free, so a repeat brings back a constraint that was dropped since |
| Have the proxy that ends the build commit the key | The catalog would have to store the key, and formats were closed |

**Tests.** `CatalogCommitTest`, with the variant W9l. It has the open case as a known issue.
