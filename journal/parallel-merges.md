# Parallel batches of `MERGE`: a design

**Nothing here is built, and nothing was measured for it.** The figures are from a stress test of release 0.3.1.

## The problem

One client that merges batches of 1,000 edges, with both of their ends, loads 16,000 rows a second. Four load 3,800. A batch creates about
1,500 of 500,000 keys, so two batches share four or five new vertices, and nearly always conflict. They often both lose, each in a partition
where the other came first.

## Options

| Option | Verdict |
|---|---|
| [Combined updates](combined-updates.md) | A group runs on one thread, and shares only the commit. It cannot reach twice one client |
| One queue for a label's large creators | It would end the collapse, at about the rate of one client. But it needs a threshold for "large", and writers that share no key would wait |
| Drop the lost creations, and prepare again | It saves the run. The time from prepare to commit is still exclusive, and is most of a batch |
| Create the vertices first, in a transaction of their own | A batch that fails would leave them behind |
| Shared creations | The only one in which prepares overlap. See below |

## Shared creations

A `MERGE` by key with no `ON CREATE` or `ON MATCH`, whose vertex the statement does not write again, stores an empty row. Two such puts
commute as they are, so no reader, flush or feed record would change. The conflict table needs one more row: a shared put fails on any
concurrent write of the row but another shared put. Three things are in the way.

- **Counters.** Exactly one of the rivals must report the vertex as created, and it is the first in the order of commits. The primary can
  name the pending rivals of the second prepare, but the first prepare has been answered already, and may commit later. So either the
  second waits for the first's decision before it commits, which needs a rule against cycles, or both ask after their commits, when
  a failure can no longer be reported as "nothing was applied".
- **Creation stamps.** Once any keyed vertex has been deleted, a new row holds its statement's stamp, so the two puts differ. The later one
  must then do nothing, which every reader of changes would have to learn.
- **`Conflicts`** stops walking a row's chain at the first committed exclusive write, since those commit in turn. Shared puts do not.

The waiting variant looks best: a prepare's reply lists the pending shared puts that it met, and a transaction that meets one with a higher
id gives way. Waits then go only from higher ids to lower, and a batch that meets nobody pays nothing.
