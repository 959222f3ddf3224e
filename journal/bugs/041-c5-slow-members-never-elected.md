# Members 400 ms apart never elected a leader, and a deposed leader waited for its disk

**Who found it.** The tester of leads found the first. The tester of the core saw the second, and the reviewer of the design gave its cause.

## No election over slow links

**How it showed.** With a round trip of 200 to 400 ms between members, and no byte lost, nothing was answered after the leader's death.

**Cause.** The election timeout grew only when terms rose. JRaft gives a pre-vote one election timeout, 150 ms, and a pre-vote that fails raises no term.
The simulator's model of Raft had no delays, and its seeds held no pre-votes.

**Fix.** Rule T16. The roll call already measures the round trip to every member, with or without a leader. The timeout is now at least four trips to the promptest
quorum of voters. A candidate's wait, the timeout of each request, and the lag at which a member counts as fed grow with it.

| What lost | Why |
|---|---|
| Doubling the timeout while there is no leader | After a long outage of the quorum, the first failovers would be slow. It also shrinks in quiet times, so the leader would fall again and again |
| Counting late answers to pre-votes | The same. A sitting leader holds no pre-votes, and would learn of slow links only by falling |
| The slowest member's trip | One far member would slow every failover |
| A timeout for each link | A leader sends a heartbeat only after the last is answered. A far follower would then get too few for its own short timeout |

The first version counted any member that answered. A near one that waits for admission, which needs a leader, would have hidden that the only voter is far. It also
lengthened only the random part of a candidate's wait. Candidates then often gave up before their votes came, and deposed the winner.

| Round trip | A write after the leader's kill | After a restart of all members |
|---|---|---|
| 400 ms, on 0.4.0 | None in 40 s | |
| 400 ms | 3.5 s | 9 s |
| 2 s | 10 s | 30 s |

These ran through a relay, which accepts a connection at once. A dial used to give up after 1 s, so every eighth in a row of failures now waits 3 s. That has no test.

**What it costs.** Nothing while a quorum is within 37 ms. TCP still counts a link as cut if nothing is acknowledged for 3 s.

**Tests.** `SlowLinksTest` and `ElectionTimeoutTest`, with the variants T16a and T16b. Five of the simulator's seeds in 13 now hold pre-votes.

## A loop that waited for a sync

**How it showed.** A leader whose syncs hung was replaced, and then said "its threads do not answer" for as long as they hung.

**Cause.** JRaft stores a new term under its node's lock. The member's loop takes that lock to propose, to serve an append, to take an answer and to set the timeout.

**Fix.** `TermFile` stores the term on a thread of its own, and `TermGate` holds back every message of JRaft's until the term in which it was made is stored.
Proxies and other members are told the stored term. Otherwise a member that stands with a hung disk would make proxies ignore a sound leader.

Proposing through JRaft's `apply` lost: it mends one of the four ways, and costs two hand-offs in each commit.

**What it costs.** Two hand-offs in each election. With the leader's syncs hung, the longest write took 53 to 329 ms, against 54 to 227 ms on 0.4.0, both without the start-up cache.

**Tests.** `TermGateTest`, with the variant T4v.
