# A newcomer's read of the docs

A model that had not seen the project read the architecture page and the protocol, and then followed a read and a write through the source.
It ran nothing. It read the proxy's transaction, read and commit code, the node's `ReadService`, `Writes` and flush, and the directory's
`TickService` and `PlacementTable`. Of the executor, the store and the backups it read little more than the class comments.

## Stumbles

| Where | What went wrong | Mended by |
|---|---|---|
| "Start at `ProxyTransaction.execute`" | That was the only pointer. The way there from the socket, and all of the node's and the directory's side, had to be guessed from lists of files | [A table of classes for each step](../docs/architecture.md#following-the-code) |
| "Its next tick brings a version" | `StatementRun` usually does not wait for one. The page made the common path sound like a rare shortcut | Saying so beside the story |
| "Sends them with its later reads" | It reads as if writes were delivered on the back of reads. Nodes only lay them over an answer | Saying so |
| The story of a write | It went from the commit to the flush, so it did not explain `Committer.announce`, or why a read can meet a pending transaction that has committed | A step for the outcome, and "pending" among the terms |
| Finding the prepare | `TransactionCommit` never calls `Committer`. Every write reaches it through the package `locks`, though few lock anything | The table says so |
| Finding the tick | `ProxySession` is in the module `directory`, whose job was given as "Raft, failure detection, the balancer" | The table of modules |
| The proxy's packages | The table lacked `bolt`, `access`, `admission` and `cluster`, all of which every read passes through | Four rows |
| The proxy's threads | The table lacked the `io-` threads, the planners and the hashers, and did not say that one loop holds the session | The row |
| Words with two meanings | A tick is a round trip to the directory, and a node's timer. To prepare is to plan, and to persist. `History`, `Admission`, `Rounds` and `Follower` each name classes that have nothing in common | A short glossary. The code keeps its names |
| Words with no definition | Rules used *target*, *image*, *share* and *verdict* without explaining them. *Member* and *term* are Raft's in some rules, and a partition's in others | The terms, the stories, and a line at the top of two pages |
| "The protocol's invariants are checked" | The protocol listed none. They were only in the comments of the simulator's checks | [Six invariants](../docs/protocol.md#invariants), each with its check |

## Where the text and the code differed

| The text | The code |
|---|---|
| R1: a query routes by the placement as of R | `ReadRouter` uses the newest placement. Its comment has the reason why that is safe, which R1 now gives |
| No rule depends on the time of day, and only W16 on the rate of a clock | W9, E2, K4 and X4 use the time of day, and E2, B2 and G2 a rate |
| `Judge` makes the decisions about peers | `Patience`, `CoreShortage`, `OwnLoss` and `SilentEndpoints` make their own |
| I4: "has lost two conflicts, and a second" | It reads as a second conflict. `LockEscalation` means that the lost runs have taken a second in all |
| P7: a partition recovers after two good reports | `CopyReports` also gives the last node a second |
| E2: the agreed time jumps only to a time that most nodes have reached | `ClusterClock` also jumps by an outage that a process has timed |

## The protocol's shape

The protocol was one page of 11,100 words, with 154 rules in table cells. A rule that safety rests on, such as W4, looked just like one that
shares memory between teams, such as W14. A reader could not tell which to learn first.

It is now [one page](../docs/protocol.md) of terms, faults, invariants and five stories, and eleven pages of rules. Each rule is a paragraph with
a title, since a table cell cannot hold a list. Optimisations and heuristics have a page each. The whole is about a seventh longer, for the
stories, the titles and the reasons why each optimisation is safe.

The rules were not renumbered by page, because comments and the simulator's broken variants cite them. So a letter no longer tells the page, and
an index does. A script moved the rules, and checked that each was placed once. Only R1, W2, W14, P5, P7, F2, E2, I4 and P10d were reworded,
each beside its code. The others keep their words, and were not checked again. B8, C5, C7, I3, T4, U5 and X3 are still hard to read.
