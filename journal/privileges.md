# Privileges, and a graph without the hidden parts

## The problem

A user had one role and one list of labels and types. Whoever could read customers and write coupons could also overwrite a tax number, and
no property could be hidden. A read that might touch anything forbidden was refused, which ruled out variable-length patterns, shortest
paths, deletes and `apoc.meta`. A second label on someone else's vertex could shut a user out of its own label.

## Where to hide

Only the last of these was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| The planner adds tests to each pattern | Plans are cached by text for all users. Each new operator and procedure must remember to ask, and a test that runs first can fail on a hidden value |
| Storage nodes take a set of visible tokens with each read | It changes the hottest loops. A far end that a second label hides is on another node, so the proxy would still have to filter |
| The proxy rewrites each read, and filters the rows that storage cannot | Counts and limits over mixed rows move to the proxy |

`ReadFilter` has three outcomes. A read that can meet nothing hidden goes on untouched. Otherwise hidden types are dropped, hidden properties
become the token that nothing has, and a read of any label becomes one for each of up to 16 visible ones. What is still mixed goes through
`VisibleRows`. The planner's hints about which rows it would keep (`Wanted`), and the guards against second labels, were deleted.

Text, point and full-text indexes, ranges of keys, cheap counts and locators were added at the same time. All read through the filter, and
`LimitedUserTest` found no leak in its statements for the first three, for key ranges or for counts. The change feed does not, and asks
`Visibility`.

## What a filter of reads does not cover

- **Keys.** A key is in its vertex's id, so plans have it without a read, and `elementId()` spells it out. A label's first unique constraint
  becomes its key, so that may well be a tax number. Hiding the whole vertex would have been a wrong answer, and showing the key a leak.
  `Execution` asks `showsKey` wherever a key and an id are turned into each other, and such a user's element ids are encrypted with AES key
  wrap, which is deterministic and can be undone. The JDK's cipher throws `NegativeArraySizeException` on a short input, which a test of
  bad ids found.
- **Writes of whole rows.** An edge's update replaces its row, and a unique constraint needs the old values. Either would have lost hidden
  data. A second, unfiltered read would cost a round for each element, so a filtered row carries the whole one (`PropertyMap.unredacted`).
- **Soundness.** A `MERGE` that does not find a hidden key must not overwrite its vertex, and a delete must not strand a hidden edge. These
  checks read unfiltered, and so tell one bit to a user who may make that write. Refusing every delete by a limited user, as before, tells
  nothing, but would make `DELETE` useless as a privilege.

## What went wrong

- A transaction that began after a change of rights was refused for what it "had read". Its speculative first attempt had run under the old
  rights, and what that touched outlived the attempt. The record is now cleared before each replay.
- `apoc.meta.data` counted 11 vertices where there were 8. It took each group of a count for a vertex, and a filtered count can give several.
- A guard was added against `PROFILE` counting a text index's hidden candidates. Its test also passed without it, even after a flush: each
  pushed search already comes with a null test that drops them. The guard was removed.

## The stored form

The three old roles became built-in roles, so a user has only a list. Its own `labels` and `types` narrow `read` and `write`, by identifying
label as before. Privileges go by any label, as in Neo4j, or `SET n:Secret` would hide nothing. They hold names, not tokens, so that one can
precede its label. A grant is logged by itself, not as a new copy of its role, so that concurrent grants do not conflict. Neo4j's index
privileges name no label, so a team's own labels are taken to be those that it may create and read whole.

## Tests

`LimitedUserTest` draws grants and denials of every kind on the graph, with a model of them that shares no code with the server. It compares
reads with a second cluster that lacks the hidden parts, checks each kind of write in both directions, and holds every committed change
against the model. Sixty users (`-Drights.seeds=30`), with 42,000 reads and 4,200 writes, showed no difference.

## Cost

`bench churn --size 0.1 --memory-percent 70 --rate 1000`, with and without `--limited`, ran on a busy machine. CPU for a traversal was
2,357 and 3,672 µs limited, and 3,245 without, so the totals say nothing. In the first limited run the expiry calls were refused. Profiles
of the proxy over 20 s say more:

| Run | Samples | In rights, audit and statement costs | The proxy's part of the servers' CPU |
|---|---|---|---|
| No users | 681 | 1.6% | 15% |
| Limited | 519 | 3.7% | 18% |
| Limited | 1,326 | 6.6% | 27% |

That is 2 to 5 points of the proxy's CPU, and 0.4 to 1.4% of the cluster's. The peak was not measured.
