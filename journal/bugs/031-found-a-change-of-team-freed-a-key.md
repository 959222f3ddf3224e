# A change of team freed a user's idempotency keys

**How it showed.** The manual said so. A move to another team ends the user's sign-ins, so its driver may well repeat a payment whose answer it has
lost. That was applied twice.

**Cause.** A key's record was named by the team, so that teams cannot use up or probe each other's keys.

**Fix.** From level 3, a signed-in user's transaction writes a second record, which is named by the user's id. Either one refuses a repeat.

| Option that lost | Why |
|---|---|
| Name the record by the user alone | A team's users share keys, and an application may repeat under another account |
| Keep each user's former teams in the catalog | It costs nothing for each write, but a user of single sign-on gets its team from its token, and is not in the catalog |
| One record for each text, with a list of teams | Teams that count from 1 would conflict with each other |

**Cost.** Such a transaction stores two records, logs two witnesses in each share, and usually writes one more partition. Transactions without a key,
or without users, pay nothing. It was not timed.

**Tests.** `KeyedCommandTest`, where it failed before the fix, with the broken rule W9u. `verify` gives keys, and so runs this whenever it has users.

**Not checked.** Users of single sign-on, and a rebuild of a cluster with users.
