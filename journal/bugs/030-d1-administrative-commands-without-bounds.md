# A reader could freeze a proxy with `setPrivileges`

**Found by** the tester of stress, a model.

**How it showed.** `keystone.setPrivileges` with no role and two lists of 200,000 names gave no answer, and ignored its timeout.

**Cause.** The right, the limit of 20,000 changes and the pause were all inside the innermost loop, over the roles, which was empty.

**Fix.** The product of the lists' lengths is checked first, here and in `assignRoles` and the procedures that list privileges, and their
loops pause. Reading the other administrative commands gave these relatives:

| Where | What | Now |
|---|---|---|
| `SHOW TRANSACTIONS`, `SHOW ROLE … PRIVILEGES` | Searched the user's list once for each transaction or role | One pass |
| `setIdentityProvider` | Any number of mappings, each of which the directory looks up | At most 10,000 for roles, and for teams |
| Each held call | Was turned into text to be measured, and its audit line was not charged | Measured as it is, with the line |
| A provider with 9,000 teams | Took 8 s on real processes, as each team was searched for and sorted in, in the directory too | `Accounts` bisects |
| `accessMode` over HTTP, and a statement's text in `SHOW TRANSACTIONS` | `toLowerCase`, which is quadratic on some letters | Linear comparisons |
| A user's first statement after a change | Tried each label with each property against every privilege, without a pause | `Privileges` is an index by name and property, and only an element's own properties are tried |

**Tests.** `AdministratorsTest.aCommandWithTooManyNamesIsRefusedBeforeItsWork` and `aUserWithThousandsOfPrivilegesIsServed`. On 0.3.0 the first
fails, and the second had not ended after a minute. The table's other rows have no test, and but for the provider's teams come
from reading. The first fix still let an `UNWIND` of calls with empty lists overrun a timeout of 3 s by 8 s, so each call now pauses.
