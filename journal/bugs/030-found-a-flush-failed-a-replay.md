# A transaction failed as `Outdated` with no rival

**Found by** the developer of the feed (a model), with `verify --planned --feed --upgrade-to` from 0.3.0. One of about 170,000 requests broke
`SEAMLESS` while storage nodes restarted after the roll-back: "A concurrent transaction changed what this one had read".

**Cause.** A replay had to give its rows in the same order. But the matches of one row come in no fixed order, and a flush changes that of a
vertex's edges. In the record of another such run, 6,951 of 290,590 repeated answers had the same rows in another order. So a replay for
any other reason fails if a flush comes between. The first run's record was gone, so that this was its cause is an inference. It has nothing to do
with upgrades.

**Fix.** The plan tells which neighbouring rows *tie*, by the ranks that already keep the order of an `UNWIND`, a `CALL` or an `ORDER BY`
through later hops. They now pass through groupings and unions too. `ReplayedRows` lets tied rows change places.

| What lost | Why |
|---|---|
| Ignoring the order unless there is an `ORDER BY` | `UNWIND $ids ... RETURN n.balance` would pass after two balances were swapped |
| The stable order for every explicit transaction | It changes their plans and their memory, for the few that are replayed |
| Running the statement again at the old version | That may be gone, which is one reason for a replay |

**It first lost an update.** The tester of the fixes of rights found that rows under `SKIP` or `LIMIT` counted as tied, though their order is
promised. A transaction read a page's ids and then its balances, a rival swapped two balances, and the write-back committed. No rows of
such a statement tie now. Six more cases of `ReplayedOrderTest` failed before that.

**Cost.** One more column reaches the end of such a plan. Not measured.

Proxies of 0.3.0 keep the whole bug, so a roll-back can still show it.

**Tests.** Four cases of `ReplayedOrderTest` failed with that message before. `ReplayedRowsTest` has results that were cut short.

## Lists, ties and writes

Order was still compared inside `collect`, among ties of a last `ORDER BY`, and in a statement that writes. On real processes a flush turned
`[5, 4, 3, 2, 1]` into `[1, 2, 3, 4, 5]`, and the commit failed.

**Fix.** An explicit transaction keeps its reads' chunks, and a replay that is given the same rows gets the old chunks (I6). The comparison of
results is no looser for that: storage might have sent those chunks itself. A page's rows count as the same only in the same order.

| What lost | Why |
|---|---|
| The stable order for explicit transactions, which would replace the ranks | It changes the plans of all managed transactions. For one, `EdgesByEntry` would no longer look up several edges by a unique value |
| One order in storage, before and after a flush | Replies still race, and each read would pay for a merge |
| Dropping the ranks now | They also cover a small result of large reads |

**Cost.** An explicit transaction encodes and holds up to 256 KiB more. Fetches of one vertex are left out. Not measured.

**Still open.** Reads past those 256 KiB come in storage's order. Keeping all would let a transaction's memory grow with what it reads.

**Tests.** `ReplayedOrderTest`, with the variant I6. Its three known issues now pass, and one of a large read takes their place.

## `verify` itself

With no time limit, that command passed from 0.3.0 to the build before this fix: 28 promises, with 223,571 checks of `SEAMLESS`, in ten minutes.

One earlier run had ended in "bound must be positive". The first round began with whatever `status` said, which has no figures if no leader
answers in time. It now waits for a whole cluster, as later rounds do. `RoundTest` failed in that way before.
