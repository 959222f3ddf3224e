# A slow leader, and a version in one round trip

## The problem

The design came with one measurement: with the directory's leader sending everything 60 ms late, on 12 storage machines, traversals went from 22 ms at p99 to
1,700 ms, and stayed there. The leader was never silent, so Raft's timeout never ran out. Every version also crossed its late link twice, once to a follower and
once back to the proxy. The other figures here were measured for this entry, on one shared 32-core machine, in one run each.

## Who notices

| Option | Why, or why not |
|---|---|
| A shorter election timeout | It does not see a leader that is late but never silent, and JRaft derives its lease and its heartbeats from the same number |
| The leader sends something every few milliseconds, as the design had it | A stream that is 60 ms late has a gap only at its onset, and an idle cluster would pay for hundreds of wake-ups a second. Not built |
| A proxy says that its tick is late, and the followers then probe | Built. It costs nothing until someone is waiting. A follower judges the leader beside the other follower, with the same `HealthMonitor` as reads and writes, so a cluster that is slow everywhere keeps its leader |

JRaft stayed. Its `TimeoutNow` message skips both the timeout and the pre-vote, and a member can send it to itself. Three things made an election longer than it
needed to be. The term file was replaced by a rename with two syncs, and is now overwritten with one. Followers had no open connection to each other. And after a
restart of all members the last to adopt the log took a higher term than the rest, and deposed the first leader.

A leader's slow disk needs no election. JRaft commits on the two followers' syncs and applies from memory, so nothing waits for it.

## False elections

The first version replaced three leaders in 0.2 s while a cluster warmed up on five cores. Each new leader had a backlog and had never run a leader's code, so it
was late at once, and the doubling of the timeout came too late for a member that had seen only one loss. A new leader is now spared for one election timeout.

With every server on two cores, which other work used too, there were still four elections in the first 65 s, for delays of 16 to 41 ms, and none in the 85 s after.
On such a machine the followers wait for a core as well, and they can measure that: each notes how late its own timer fires. Adding eight times the third longest of
its last 32 delays to the margin left one election in 130 s, when load began and the leader took over 109 ms. A run on five cores still had two, both in its warm-up. The factor was the first that we tried. A quiet
machine adds next to nothing, and two pauses of the collector are overlooked.

Those runs had no start-up cache, which turned out to matter more. In one of them a member that had never led won in 42 ms, and then its loop stood still for 160 ms,
which we put down to loading a leader's classes. JRaft deposed it for that, and writes paused for 491 ms. With the cache, whose rehearsal includes a leader, a run on
five cores had no false election, first terms began after 20 and 29 ms, and later ones after 9 to 12.

## One round trip

The first design turned down asking a follower from the proxy, because it saved 0.1 ms on one machine and put Raft's terms in the proxy. Between machines it saves a
whole round trip of every query. The proof is the same as for the leader's own roll call: a member raises its term before it votes, so a quorum that was asked after
the query arrived, and is not past the leader's term, rules out a later leader.

With one tick in flight, a query that just missed one waited for two round trips. Ticks and log entries now overlap once one has been out for 1 to 2 ms, which does
not happen on loopback.

## What the simulator missed

Three broken variants of T4 all passed 100 seeds at first. The model of Raft made a cut-off leader step down just as its successor was elected, and no fault left a
proxy talking only to the old one. With a fault that does, and a leader that stays unaware for 3 s, all three fail within 200 seeds.

The extra random draws also moved `RewindTest` onto a hole in T8. A log from before the first placement names no node that holds data, so "most of them have spoken"
was true at once. It was adopted, served a new proxy, and that proxy then refuted the good folder. Such a log now waits for the nodes that it has registered, or for
those that the other members' logs name.

## The faults on one machine

`fraud` at size 0.02 and 1,500 traversals a second, with all servers on five cores of a busy 32-core machine. One run, with each fault held for 8 s, no refusal and no wrong answer.

| The leader | p99 over those seconds: traversals, writes, ms | In the worst second |
|---|---|---|
| Is well | 11, 21 | 17, 22 |
| Sends everything 60 ms late, and its successor has never led | 27, 41 | 64, 80 |
| The same, with a successor that has | 12, 19 | 40, 49 |
| Stands still for 60 ms in every 80 | 19, 26 | 82, 85 |
| Is paused | 9, 18 | 37, 53 |
| Is killed | | 43, 56 |
| Loses 2% of its packets | 8, 17 | 21, 24 |
| Takes 60 ms longer to sync | 8, 18 | 11, 21 |

```sh
./keystone bench fraud --size 0.02 --rate 1500 --warmup 25 --seconds 100 --partitions 48 --server-cores 0-4 --load-cores 5 --at 5-13:late:leader \
  --at 25-33:stall:leader --at 45-53:pause:leader --at 56-64:lossy:leader --at 66-74:slow_disk:leader --at 78-86:late:leader --at 94:kill:leader
```

Without the start-up cache, a member's first term begins with loading classes, and has paused writes for up to 0.5 s.

## A leader that loses packets

On twelve machines, a leader that lost 2% of its packets was never replaced, and each run had a second with a p99 of 210 to 240 ms. That is TCP's shortest timeout. Ticks
overlap, so the next reply repairs most losses within a few milliseconds and nobody finds the leader late. Our reading, which no packet trace has confirmed, is that the repair is
sometimes lost too.

| Option | Why, or why not |
|---|---|
| Count late ticks or late probes | A repaired loss looks like any 4 ms of jitter, and a busy leader has more of that than its followers |
| Send late ticks through a follower too | It would hide the timeouts from proxies, but not from storage nodes, and the fault would go unnamed. Not built |
| The kernel's count of resent packets | Built. It sees the cause. Packets that the far end got twice are subtracted, since a receiver that stands still causes those |

The leader reads `TCP_INFO` for its Raft connections, and yields when both have lost 1% of their last 256 packets or so. Followers then accuse it as if it were late. Only the
leader's links carry enough packets to judge quickly, so it cannot be compared with the others. It is compared with its own past instead: a leader whose links were never
clean stays for five minutes, and a network that is lossy everywhere costs one election in that time.

## Where an election's time goes

We traced every step of real elections. In two first terms, 11 and 12 ms passed between winning and the loop's next turn. For a member that had led before it was 4 ms.

| Cause | Cure |
|---|---|
| The leader's first check, with a whole plan of the balancer, ran before the replies were flushed: 5 to 6 ms | It waits 50 ms |
| A `switch` on types is linked at its first use, and the start-up cache does not hold it. The encoder of entries took about 5 ms for that, and a deposed leader met another in its first request | One is run at start, and the other is a chain of `if`s |
| Storage nodes found the new leader only after an unanswered heartbeat, 100 to 200 ms later, and could neither complain nor hear of moves meanwhile. This and the next were found by reading | The winner tells them |
| Each follower took the margin from its own timeout, which is eight times as long for 10 s after a restart. Both must accuse | The leader's timeout counts |

Twelve faults then followed each other at 11 s, each held for 3 s. The load was `fraud` at 1,500 a second with 192 partitions, on five cores, and a patch delayed every write between servers by 1.1 ms.
There were twelve elections, no refusal and no wrong answer. The first two rows are members' first terms, and were still in the warm-up, when quiet seconds reached 96 and 149 ms.

| Fault | From doubt to standing, ms | From standing to serving | Worst second's p99: traversals, writes |
|---|---|---|---|
| Late | 45 | 36 | 88, 120 |
| Stands still | 35 | 48 | 68, 109 |
| Paused; the winner had only founded the cluster | 32 | 25 | 67, 92 |
| Late, four times | 27 to 47 | 13 to 20 | 48 to 71, 52 to 91 |
| Stands still, twice | 46, 49 | 17, 25 | 64, 99 at most |
| Paused | 26 | 13 | 40, 57 |
| Loses packets, twice | 0.5 and 0.8 s from its onset | 18, 20 | 31, 38 at most |

A warm election is three round trips and three syncs. A first one costs 20 to 30 ms more, in JRaft's code that has never run. We did not cure that: it would take a
rehearsal of a whole group at each start. Two elections within 10 s still double the margin, and a second doubling takes it past a leader that is 60 ms late.

With every server on two cores, which were saturated, a run of 130 s had no election.

### On twelve machines

One run at 760f01f9, with `churn` at 11,000 a second and each fault held for 20 s, had no refusal and no wrong answer. Its quiet p99 was 43 ms for traversals and 49 for writes.

| The leader | From standing to leading, ms | p99 of traversals, writes | Worst second |
|---|---|---|---|
| Has a slow disk | No election | 43, 54 | 111 |
| Loses 2% of its packets | 31, half a second after the onset | 29, 39 | 77 |
| Is late | 12 | 32, 45 | 98 |
| Stands still | 10 | 27, 37 | 59 |
| Is paused | 12 | 35, 44 | 70 |
| Restarts with an empty folder | 9 | 34, 48 | 116 |
| Loses power silently | 15 | 25, 36 | 86 |

Both seconds over 100 ms came late in their spans, when an index was dropped, which stalled storage nodes in quiet spans too. Margins were 16 to 18 ms. These machines were calmer
than those of [the earlier runs](reference-cluster.md#faults), and much else had changed, so the cures above cannot claim all of the gain. There was one election with no fault, after the load had ended: the leader
took 30 ms to answer, in no collection, and we do not know why.

## A paused leader on noisy machines

`NoisyRunTest` began to fail for a paused leader, with 225 and 207 ms in its worst second, and some commits later with 106. We suspected the changes to how Raft sends and applies entries, but the simulator does not run those.
The older build failed too, with other seeds. New random draws had brought old faults to the test's three, and traces of twenty seeds showed four:

| Fault | Cure | Writes' worst second, ms |
|---|---|---|
| An election in a member's first 10 s cancelled the end of its starting timeout. That stayed at 1.2 s for 15 s more, and then only halved | Only an election that lengthens the timeout delays its fall | Seed 6: 193, then 69 |
| A member stood once in a term. If the log dropped that request, all waited for Raft's timeout | It asks again with each probe | Seed 17: 264, then 106 |
| A benching whose entry failed was proposed again only after the next check, about 40 ms later | The next complaint proposes it | Seeds 2 and 16, by itself: 106 and 112, then 96 and 85 |
| Three reviews were 1 ns short of a margin, so a complaint was repeated after 33 ms, not 25 | A review's period is rounded up | The same seeds, without the row above: 90 and 75 |

All but the third row were measured with the first, second and fourth cures together. The second and third faults come from the model of Raft, which drops a request or an entry if the only follower is stalled just then. JRaft would wait for it, so real clusters should gain little from those two.

| Seeds 1 to 20 | Over 100 ms | Their worst seconds |
|---|---|---|
| Before the changes to commits and benching | 2 | 227, 160 |
| After them | 6 | 266, 253, 193, 112, 108, 106 |
| With the cures | 3 | 253, 108, 106 |

The 253 ms are P10d's: noise had made a follower think itself short of cores, so it gave the leader 2 s, and Raft's timeout came first. We did not trace the other two, and the older build took 97 and 98 ms with those seeds.
**So the bound of 100 ms holds for most seeds, and not for all.** With a paused storage node, six seeds gave 30 to 67 ms, against 60 to 83 in the older build.

## A patient follower

[On 48 machines](wide-switches.md#the-same-shape-with-a-lighter-leader), cutting off the leader's zone stopped everything for 3.5 s. One follower was short of cores (P10d), and so had a Raft timeout of 2.4 s.

We had put it down to that member's longer log, but **the log does not matter.** JRaft refuses every pre-vote while its own timeout is running, so the patient follower holds up the other one either way. Nor could T5 help.
The quick follower's Raft forgets the leader after 150 ms, and with that its accusation ends, long before the patient one accuses at 2 s. So the two never accuse together. A member that has just started, with its 1.2 s, does the same if no proxy is waiting.
The model of Raft had hidden all of this, since it ignored the members' timeouts and had no pre-vote. It now has both, for the tests that ask.

| Option | Why, or why not |
|---|---|
| Drop P10d's margin once the other follower accuses | A leader's stall of 60 ms would then cost an election on every noisy host, which P10d is there to prevent. Not built |
| A member that has lost its leader says so in the roll call | It needs a new field, and so would not work before a cluster reaches level 3. Not built |
| Stand on refusing a real vote, without having accused | Built, but it is not enough: the quick follower never gets past the pre-vote |
| Stand on refusing a pre-vote, if the leader has not answered this member for 150 ms either (T15) | Built. Nothing new is sent. The 150 ms leave out the member's own stalls, so the more it is starved, the longer it waits |

| From the leader's pause to its successor, with one follower short of cores | Before | After |
|---|---|---|
| `PatientFollowerTest`, with either log the longer, until a commit | 2.37 to 2.54 s | Under 0.5 s |
| Three real, idle members, six times each. One follower had been stopped for 30 ms in every 35 | 2.42 to 2.54 s | 0.20 to 0.28 s |

**If both followers are short of cores, a silent leader still gets over 2 s.** Neither can then tell it from a leader that shares their trouble. The cure has not run on many machines.

## What the directory costs

At 1,500 traversals a second on one machine the three members used 1.17 cores. At 11,000 on twelve they used 0.61, or 6% of all servers' CPU. The cost is that of rounds, whose number is paced, and not of queries. By thread:
loops 42%, at about 95 µs a wake-up; the log's writes and syncs 26%; the compiler 17%; JRaft's hand-offs 12%. Nothing was changed.

| Idea | Why not |
|---|---|
| Wake JRaft's replicators on the loop | Its pool is 4% of the directory, and also runs work that blocks |
| Half as many ticks for versions | About 1% of the cluster's CPU by our estimate, for a longer wait in every statement that cannot start early |
| Followers acknowledge a commit straight to the proxy, saving half a round trip | A later version could then come from a leader that has not yet applied it, against T2 |
