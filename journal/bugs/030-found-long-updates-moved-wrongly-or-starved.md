# Long updates moved past changes, or starved

**Found by** a developer's audit of rule I5, and the last row by the tester of clients' records (both models). Only the last was in 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| An update of 12 s stored the page `[1, 2, 3, 4, 5]` after a rival, which wrote the same vertex, had made it `[2, 1, 3, 4, 5]` | The digest ignored order, though in a page without ids a row's place tells whose it is | A stable read's digest has each row's place |
| In the simulator, one stored a sum of 0 after its user had been allowed to read the values | Reads were asked again as the old rights had shaped them | A change of rights rules a move out |
| `SET a.score = a.score + 1` after 12 s of work always failed beside increments. In 0.3.0 it committed if they used its proxy | It could move only if nothing that it had read had changed | Its next run locks and moves just before the read that had changed |
| One that removed a property, or set a unique one, failed beside writes of other properties | Those used the whole row | They fetch only what they need |

By reading, a constraint's state and a retention's settings were not compared either, and the log's memory could fail a statement that fitted.

**Safe by construction.** The log used to compare only the properties that the executor said it had taken from a whole row, and one misplaced
call had lost updates. It now compares all that it hands out, and `noteUse` is gone. A run that may move fetches single properties, when they are
first used (`RowParts`). Code that takes a whole row costs at most a retry. With that way of fetching forced on, 952 of the executor's 953 tests
gave the same outcome. The other counts rounds.

On real processes the increment now commits in its third run, after 33 s. The slowest of 259 rivals on its proxy took 85 ms.

| What lost | Why |
|---|---|
| Rows that record what is taken from them | The filter of rights and the memory's accounts look into rows too, and each would be an exception to remember |
| Serving a locked replay from answers that were asked for together | It saves round trips, and not computing |
| Moving 100 ms after the lock | A rival on a distant proxy was still on its way, and cost the last run. It gets one more round trip |

The first version of the test found nothing, since a signed-in user's runs took twice as long and each rival fell into the first. Counting
from its proxy's first prepare went blind in the same way, as the variant I5f showed by passing. It now counts from the update's own.
Its first swaps were between partitions, which the digest did tell apart.

## Fetching late first stored a wrong value

The tester of this fix (a model) had a user run `SET n:Sealed SET n.balance = coalesce(n.balance, 0) + 1`, where that label hides the balance
from it. A long replay stored 1 for 101: it fetched the balance after its own label, and an ordinary run before. A limited user's rows are now
fetched as in any run. `MovedUpdateTest.itReadsARowAsAnyRunWouldThoughItsOwnLabelThenHidesThat` failed before that. The price is that for such a
user, a rival's change of any property of a fetched row counts as a change of what it has read.

## What no build can do

Let an update compute `x = f(x)`, where `f` takes a time T of over 10 s, beside rivals that keep giving `x` new values. If it read `x` at s and commits
at c, then c - s is at least T. A rival that commits between them is lost. So one that arrives just after s waits for about T or fails, and
the promise is at most 10 s. Release 0.3.0 committed such an update by breaking that promise.

## Still open

- A property of a vertex that is matched before the long work may be fetched with that match, though it is needed only afterwards. Matching the vertex
  again avoids that.
- A run does not move past a new name or a change of the schema, even of another label, and three such runs end it. Plans, dynamic labels and
  procedures all look names up without a read. Noting those lookups would bring back a list that is safe only while it is complete.

**Cost.** A logged run takes a round for each property, where one did for the row. Rivals wait for the end of its last run, at most 10 s.

**Tests.** `MovedUpdateTest` runs 40 kinds of read and write beside a rival of each, and random mixes, and repeats the commits one by one on a second
cluster. Three cases failed before. `SlowUpdateTest` has the rest, with the variants I5e to I5j.
