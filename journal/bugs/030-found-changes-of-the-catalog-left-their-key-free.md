# Changes of the catalog left their idempotency key free

**Found by** the tester of clients (a model).

**How it showed.** A repeat of "keep 30 days" under its key undid a later "keep 365 days", as in 0.3.0. Schema commands were repeated too.

**Cause.** Only the write set decided whether the key's record was written.

**Fix.** Any change in the draft does too, but those of users and teams, which the manual has always excepted. The record is a write like any
other, which the draft's command decides (C7). A constraint's build may take hours, and a key's fence would abort an earlier prepare, so for
those it is prepared last (W9).

A second tester found that this left out a schema command with nothing to do, such as `DROP INDEX IF EXISTS`. That now counts too.

**Cost.** Such a transaction needs its key's partition to take writes. A lone constraint under a key is built tentatively, so its build ends
with the transaction. Tying the key to the declaration instead would let a build that fails use it up.

**Tests.** `CatalogCommitTest`, with the variants W9k and W9l.
