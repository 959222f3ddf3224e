# The users' pages: contradictions and weakened promises

A model read the manual of 0.3.0 against itself, and against that of 22c4b910. This is what became of its rows about the users' pages. Except where a
test is named, they were settled by reading the code and the protocol's rules.

## Contradictions

| About | What is true |
|---|---|
| Swapping against refusals for room | A write is refused only once memory and swap are both full. `teams.md` left swap out |
| A transient error with "Transactions committed" | `ProxyBatches` replaces every code that drivers retry, so the README was right and "any code" was not |
| Rivals of a locking write wait 10 s, or 20 | A bug, D10 (`SlowUpdateTest`) |
| An auto-commit statement is "always" replayed | That meant whatever rows it gives. That a slow update could lose every time is D10 too |
| Changes of users are atomic, except in batches | A statement in batches is several transactions. `drivers.md` now says so |
| A lone constraint builds on after its commit fails | That commit says that its outcome is unknown, and the constraint then comes whole or not at all |
| Clocks | The time of day does not matter to the guarantees. Rates matter to deadlines and leases, as `errors.md` now says |
| A damaged disk | Covered: the node starts as with an empty one |
| A partition with one replica | It answers reads |
| A refusal at once, or after a rest | The refusal is sent, and the rest follows |
| Scans keep short statements' waits low | Only within the scans' bound on sleeping, which the page now ties to the measurement. The refusals are a bug, H7 |
| A supernode's degree | The exception for expiring types is now on both pages |
| `db.labels()` and ids for limited users | `rights.md` is the special case, and `cypher.md` links to it |
| Who is an administrator | One definition since C1, by privilege |
| A cursor always gives the same events | The same changes, as today's rights show them. Imports and expiry give one event each, and none for their elements |
| The README's link to `teams.md`, and the tests' tools | Mended |

## Weakened since 22c4b910

| Promise | Judgement |
|---|---|
| SEC6: reads are trimmed, and no longer refused | A design: it is Neo4j's model, and a refusal itself tells that something is there. The leaks were bugs, C5 and C6 |
| SEC5: rights over schema and users can be granted | A design. The way up from `ROLE MANAGEMENT` was a bug, C1 |
| UNQ2, UNQ5: a write that breaks an unfinished constraint waits | A design. A refusal at once blamed [a constraint that never came to exist](bugs/refused-by-a-constraint-that-never-existed.md). A build that is one of several changes cannot outlive its transaction without breaking atomicity |
| ISO13, EXP3, UNQ4: changes hold from the commit | A design, and stronger: they roll back |
| EXP1, EXP8: more kinds of time expire, and late edges are refused | Fixes, of [edges that never expired](bugs/retention-that-never-expires.md) and [confirmed ones that vanished](bugs/late-edges-vanished.md) |
| AVL10: 22 s to serve after a full restart | A failure, D8 |
| AVL9, BR8: refusals after an outage and beside scans | Failures, D7 |
| AVL14, TEA8: refused on arriving behind a long queue | A design. It happens only in an overload that has lasted 1.5 s, where the statement would be refused after its wait |
| SLO1, SLO9: fewer and worse figures | Speed, which the manual reports as measured. The brief's aims are not met |
