# The leader's packets, and its host

## The problem

On [96 machines with 48 proxies](two-billion.md), writes' p99 was 142 ms where 107 was allowed, and the commit was 38% of slow writes' time. The directory's leader sent 20,000 to 25,000 packets a second, four times
what a node did, and each packet costs a machine about 55 µs in the tunnel there. When its host withheld 30% or more, the leader could send only about 13,000. Writes' *median* then went from 37 ms to 80 or 115, for up to a minute,
while a follower on a quiet host stood by.

## The account

The simulator's census had neither Raft's packets nor bare acknowledgements. [A patch](leader-packets.patch) adds both, makes a round take a round trip and a sync, and makes the leader's packets dearer for a while. With
`simulate --packets 96 192 48 55` it then gave the run's figures: 22,300 packets a second, and a median of 110 ms for writes once the leader could send 13,000.

| The leader's packets a second | Before | Now | The least, at a gap of 9 ms |
|---|---|---|---|
| Replies to proxies | 19,300 | 5,500 | 5,300 |
| Bare acknowledgements | 470 | 0 | 0 |
| Entries to two followers | 1,300 | 1,300 | 220, if the proxies were in step |
| Replies to heartbeats | 950 | 950 | 960 |
| Roll calls | 50 | 50 | |

I had expected a gap of 9 ms for versions and 6 for commits, as the rules' constants suggest. It was about 5 for both. No gap may exceed what the clients bear, less the time in which six requests arrive, and at 1,400 requests a
second that leaves 4.7 ms. The deduction makes sense for a proxy's own packets, and none for the leader's, which all proxies share. So **the more proxies shared a load, the more ticks they sent**, and under 700 requests a second each they had no gap at all.

Nothing slowed the ticks when the leader fell behind, either. Each lane had up to four in flight, and late ones were resent. All of them queued in front of Raft's packets, which a commit needs twice more.

The leader's loop took 0.4 cores, of which a third was in the sockets. It was not the limit, and I left it alone. So too the heartbeats, at a twentieth of the packets, and the balancer's 0.04 cores.

## Fewer packets

Single runs with seed 1, of half a simulated second each. A packet costs the leader 28 µs each way on a sound host, and 77 or 105 µs where it could send 13,000 or 9,500 a second. Times are p50 and p99 in ms.

| With a round trip of 2 ms | Packets at 28 µs | Traversals | Writes | Writes at 77 µs | At 105 µs |
|---|---|---|---|---|---|
| Before | 22,600 | 8.5, 16 | 22, 28 | 109, 129 | 154, 176 |
| A. Versions come from the replies to commits | 16,600 | 12, 17 | 23, 30 | 94, 110 | 138, 159 |
| B. A tick joins one in flight only after 8 ms | 23,000 | 8.5, 16 | 24, 31 | 107, 125 | 154, 174 |
| A and B | 9,300 | 14, 19 | 28, 35 | 31, 38 | 117, 137 |

B alone put the lanes out of step. Two small packets in a row make Linux acknowledge at once, and those 4,450 ate the gain. A and B together still collapsed at 105 µs, through the resends of late ticks.

| With 4 ms, as on the machines | Packets at 28 µs | Traversals | Writes | Writes at 77 µs | At 105 µs |
|---|---|---|---|---|---|
| Before | 22,300 | 13, 26 | 32, 39 | 110, 131 | 155, 178 |
| A and B, and resends spaced by the last round trip | 8,700 | 19, 27 | 37, 48 | 39, 50 | 42, 53 |
| C. Both lanes every 8 ms, and a commit's reply waits for the next version's | 8,400 | 14, 26 | 36, 48 | 37, 48 | 38, 48 |
| **C, with a gap that follows the round trip** | 7,900 | 14, 26 | 36, 49 | 36, 49 | 37, 50 |
| 48 nodes and 24 proxies, before | 15,400 | 13, 26 | 31, 38 | 41, 52 | 84, 103 |
| The same with C, before a last fix of its timers | 6,500 | 13, 26 | 35, 45 | 35, 46 | 36, 47 |

I built A first, since [an earlier entry](packet-gaps.md#not-done) had reckoned that holding a reply costs as much as doubling the gap. But a round takes about one gap anyway, so little of the hold is lost. And a write needs its version before
it commits, so under A it waited for two rounds. A also put the disks' tail into reads, and needed an argument of its own about deadlines (W16). C only delays a reply, which is always safe. A is in the patch.

**The price is 4 ms on a write's median and 10 on its p99, where the leader's host is sound and a round trip takes 4 ms.** A round that just misses a tick waits a whole gap. Answering such a round at once would spare that, but under stress
every round misses, and the packets would double just then. I did not try it. The gap is 3 ms among 48 proxies on a network of half a millisecond, by the formula. Up to 12 proxies nothing changes.

The proxy says in its tick that another will follow. The leader could have guessed that from the ticks' rhythm, but a lone client that waits for each answer has a rhythm too, which each hold would slow.

### Real processes

`bench directory` with 48 proxies at that load ran once each, with all processes on three cores of an overloaded machine. The packets are the kernel's counts for the leader's sockets.

| | Packets a second | Bare acknowledgements among them | Wait for a version: p50, p99, ms | For a commit |
|---|---|---|---|---|
| Before | 14,900 | 1,940 | 8.7, 27 | 8.5, 25 |
| After | 7,030 | 180 | 7.6, 20 | 13.8, 31 |

With four proxies the medians and the ticks were the same before and after. The tails there were noise: a commit's p99 was 20 and 31 ms, and a version's 9 and 8.

It then ran on 11 machines, with the stand-ins on eight, for 30 s each. So few peers make a packet much cheaper than 144 did, and **the old leader did not saturate, so the gain that matters was not shown there.** Times are the median host's.

| | The leader's machine's packets a second | Version | Commit |
|---|---|---|---|
| Before | 50,900 | 6.2, 16 | 9.0, 17 |
| After | 41,300 | 5.4, 12 | 10.0, 18.5 |
| Before, with six busy loops on every member | 29,900 | 26, 1,290 | 55, 393 |
| After, the same | 22,900 | 18, 2,360 | 38, 227 |

Both busy runs had stops of 2 to 3 s. The counts of packets are far above the 17,000 and 16,000 ticks a second that were answered, and I did not find out why. The new leader also sent a third more bytes, since a held reply began
at the version that its own tick had heard. It now begins at the next tick's, and the local runs above had 7.3 and 7.0 MB a second. The two replies of a packet still bring the same decisions.

## A quiet host

The members' own counters showed that the loop's stalls cannot compare hosts. At the same steal, a leader stood still 7 to 27 times as long as a follower. They would also blame a leader for its own work, or for a busy
machine that all members share. Linux's count of stolen time has none of these faults, though it says nothing on real hardware or of a container's quota.

| Steal, % of the machine | Under 10 | 10s | 20s | 30s | 40s |
|---|---|---|---|---|---|
| The leader's loop stood still, ms a second | 54 | 109 | 220 | 314 | 453 |
| A follower's | 2 | 6 | 18 | 41 | 67 |
| Stolen, % of the time that the leader needed | 7 | 23 | 37 | 48 | 57 |

I replayed the steal of the 96 storage nodes, in samples of 3 s, as 400 random groups of three members. The replay takes it that leading does not change a host's steal.

| The lead passes if | Time on a host with over 25% steal | Elections in five minutes |
|---|---|---|
| Never | 11.9% | 0 |
| Over a quarter of the needed time is stolen, and twice a follower's share | 2.5% | 4.1 |
| The same, but four times a follower's | 3.8% | 2.7 |
| **Over a third, and twice a follower's** | 3.0% | 2.8 |
| Over 40%, and twice | 3.5% | 2.0 |

In the run, member 1 stood twice against a late leader, and both times member 2 won, once from a worse host. I infer that entries kept reaching member 2 while member 1 stored its new term. So a leader that passes the lead first stops logging.
JRaft's own transfer does that too, but if it fails, the old leader takes office again *in the same term*. Deadlines (W16) are counted from taking office and named by the term, so old ones would come back to life.

With real members, made-up counters and 9,600 commits a second, the named member won eight times of eight. From the decision to its lead took 6 to 49 ms, and 110 the first time. The longest commit took 94 ms, against 77 in a run without elections.

On the 11 machines the lead passed there and back within 19 s, while the members compiled. Leading can itself be what makes a host withhold time. So the wait of 10 s now doubles after each short term. The replay above was without that.

The 96 machines' one election without an accusation came in the second in which a profiler was attached to all three members.

### A fair comparison

[On 48 machines](wide-switches.md#the-same-shape-with-a-lighter-leader) the lead passed five times in ten minutes. Steal was counted as a share of the time needed, *or of one core if that was more*, so that an idle leader would stay. But a follower
needs far less than a core. At 0.15 cores, on a host that withholds 40% of what anyone needs, it reported 10% against the leader's 40. The replay above missed that, because it used storage nodes' samples for all three members.

A follower now reports the share of its own needs, and only the leader's own figure has the floor. We ran the simulated directory with made-up counters, for five minutes at each of 20 seeds. A leader needed one core and a follower 0.15.
Each host's share was log-normal, capped at 65%, and forgot its past in 30 s. Each cell has the figure before and after.

| The hosts' median share, and the spread of its logarithm | Elections in five minutes | Those to a host that was not twice as good | The leader's mean share, % |
|---|---|---|---|
| 15%, 0.8 | 2.3, 1.95 | 0.3, 0 | 13.5, 13.3 |
| 28%, 0.5 | 4.65, 2.45 | 3.05, 0 | 24.8, 24.3 |
| 40%, 0.15 | 4.1, 0 | 4.1, 0 | 39.1, 40.5 |
| 15%, 0.8, and a follower loses half as much again, as by waking more often | 2.3, 1.8 | 0.3, 0 | 13.5, 14.0 |

So the needless elections are gone, and **about two in five minutes remain where hosts differ widely.** Each of those at least halves the leader's loss, and we keep them, although the test on 96 machines asks for no election.
The model takes it that a host withholds the same share whatever a machine needs.

A later run on 96 machines, without this change, passed the lead three times in 37 s, back to where it had begun. The leaders lost 33 to 35%, and the chosen followers reported 11 or 12. By their machines' counters in the 6 s before,
those needed about half a core and lost about 21, 19 and 27% of it. None would now have been chosen, as far as samples of 3 s can say.

## Left

- Among 1,000 nodes the heartbeats are 10,000 packets a second each way. With 200 proxies and 4 ms, the formula adds 13,000 for ticks, where there were over 44,000. That shape was not simulated.
- An election for lateness still does not look at the candidates' hosts. The lead passes on 10 or 20 s later if it has landed badly.
