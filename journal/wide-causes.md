# Which delays make the tail on many machines

[The last wide run](wide-after-fixes.md) served 38,400 traversals a second at a p99 of 120 ms, over a floor of 15. It left guesses, and none can be
tried on one machine, which loses no packets and has no neighbours.

## The questions

1. When a read is slow, did its proxy stand still, or its node, or neither? Was it cold?
2. What is gained by each of these alone: no benching; hedging only after 25 ms; a least retransmission timeout of 20 ms; background threads that
   run only on idle cores; paced sockets; no relays; a shorter period?
3. That run's p99 fell throughout its minute. Where does it settle?

These are about one machine's load and noise, so half of the wide shape should answer them: 48 storage machines, 18 proxies and 19,200 a second.

## The set-up

18ada371 with [switches and timers](wide-causes.patch), running `churn` at size 160 with the seed 60317. Ten settings took turns for 15 s each, two or
three times. It took 17 minutes and 60 core-hours. The hosts withheld 4 to 10% of the time, and the floor's p99 was 34 ms for the median sender.

**No answer was checked, and the clients' own latencies were lost.** My timers printed into the generators' results, which ended the first run with an
error. I stopped the next one halfway, so the generators' records of their writes differed. I deleted those, after which the model lacked every earlier
write, and called many answers wrong. Then I stopped the last run before it had printed. So all figures are the proxies', for traversals and writes together.

| Setting | A request's p50, p99, p99.9, ms | A warm read's p50, p99 | Reads set aside, a second |
|---|---|---|---|
| As it is | 22, 111, 616 | 5, 17 | 16,700 |
| No benching | 21, 66, 109 | 5, 17 | 10,800 |
| Hedging after a margin of 25 ms | 21, 74, 134 | 5, 21 | 6,700 |
| A retransmission timeout of 20 ms | 21, 75, 141 | 5, 19 | 12,400 |
| Jobs and compilers only on idle cores | 23, 75, 133 | 5, 20 | 13,300 |
| Sockets paced to 25 MB/s | 21, 73, 121 | 5, 19 | 11,700 |
| No relays | 21, 69, 127 | 5, 15 | 12,000 |
| A period of 1.2 ms | 22, 291, 999 | 3, 19 | 33,800 |
| All but the period | 19, 63, 113 | 4, 17 | 7,200 |
| The period, with no benching, no relays, the timeout and idle cores | 19, 67, 134 | 3, 16 | 14,600 |

## The answers

1. Of the warm reads that took 20 to 40 ms, 29% met a stall of their node's loop, 29% one of their proxy's, and the rest neither. Nine in ten of the reads
   over 40 ms had been set aside. A node's core loop stood still for over 8 ms during 2% of the time, and hardly ever because it was computing.
   **It waited for a core for as long as it ran:** 232 ms a second, against 222. The tunnel's threads take about 0.9 of the 2 cores, at a higher priority.
2. **Only bursts of benchings stand out.** The two bad rows each contain one, of 14 and 37 benchings in 15 s, with 7 to 13 times the usual blob requests. The
   rows from 69 to 75 ms are within each other's noise, so none of those switches was built. All of them together would leave 63.
   A shorter period takes 2 ms off a read, and gives it back in 10% more packets.
3. It does not settle lower. Nodes download 7 to 10 MB/s for as long as partitions move.

## Why healthy nodes were benched

For half of the 137 benchings I listed what the node's loop had done in the half second before. None had stood still for long. Most had a spell of five to ten
stalls, of 15 to 100 ms each. Complaints that close together make one lapse, and it passed the longest patience of 375 ms. The simulator's stalls were
independent, which is why it never showed this. Patience also fell to 120 ms whenever half a minute had been calm.

So the price of a benching, which I had guessed at a lapse of 500 ms, was too low. It is now 2 s, the time for which stand-ins are cold. Patience may reach
1.5 s, and lapses are remembered for two minutes. A lapse that ends in a suspicion is now left out by name, since the limit no longer does that.

| `simulate --noise 48`, which now has such spells, for 30 s | Benchings | Copies taken out | Writes' p99, ms |
|---|---|---|---|
| Before | 6 | 149 | 70 |
| The new price, with a lasting fault's weight as it was | 1 | 24 | 71 |

That version failed `NoisyRunTest`: a few short lapses then bought a stuttering node among 12 too much time. The weight of a lasting fault has risen with the
price, so small clusters decide much as before.

Other changes then shifted that test's timing, and its paused node gave a second of 120 ms. Lapses of 35 ms had bought a patience of 69. The rule
weighed a wait of one lapse's length, and then waited a quarter and 25 ms longer. It now weighs the wait that it really takes, which is a quarter longer
and at least 25 ms.

That went too far for wide clusters. Later, `NoisyRunTest` had three benchings among 48 nodes where it allows two, for lapses of 172 and 186 ms against
a patience of 169, among others. A lapse's length is known only to within 25 ms. So those are added again wherever they cost a lasting fault less than one remedy
does: above 15 nodes, and for elections. The run [on 96 machines](wide-with-faults.md) was made without this.

A cluster with no lapses now waits those 25 ms too. In six seeds of that test, six healthy nodes had been benched for lapses of 0 to 29 ms. On four real nodes near
their peak, such a benching for one pause of 30 to 60 ms cost seconds. A real fault in a quiet cluster pays 25 ms more for this.

## Where a node's packets go

One node, over 5 s with the short period, sent 4,000 a second to 18 proxies, 2,700 to other nodes and 400 to the bucket. Nearly a fifth were bare acknowledgements.
One connection for each pair of nodes would save about a sixth, by arithmetic, if answers waited for the next appends. That wait would be added to every write, so
it was not built. **On these machines the cost of packets sets the limit, and I have no change in hand that reaches 50 ms.**
