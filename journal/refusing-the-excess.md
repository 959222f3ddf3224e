# Refusing an overload at once, and only the excess

**The problem.** Offered 1.25 times what it could serve, a wide cluster answered with a median of 5 s. And it refused requests after a stall, though it had room to work them off.
The aim is to serve 95% of the peak, and to answer or refuse 99% of the requests within 250 ms of when they were due.

## Where the late requests waited

They waited in the client, for a connection. A trace of the proxy's limit and queues, twice a second, showed four causes.

| Cause | Evidence |
|---|---|
| Rests held every connection | Beyond 2,500 refusals a second on a thread, each refused connection was left unanswered, soon for the full second. On 4 cores, offered 12,000 traversals a second, 0.4.0's refusals had a median of 1,024 ms, and all requests one of 5 s |
| The limit collapsed | It was cut by 15%, then 28% and so on, whenever waits were long. But refusals made them long, and a lower limit made more refusals. It reached 8 with waits of 200 to 1,000 ms, and 330 traversals a second were served where 4,000 had been |
| The limit crept up until nothing queued | The least wait rose by 1.5% a round without end. Once the limit is above the clients' connections there is no queue, so no probe and no refusal |
| The first 1.5 s | They count as a burst, which is long enough to fill the pool |

A stall's backlog was refused for a fifth reason. Any queue that stood for 1.5 s was an overload, and at 80% of the peak a pause of one second takes four to work off.

## What a refusal costs

**A refusal costs a proxy about 45 µs, and serving a request of `recent` costs it 57 to 70.** In a profile of an overload, 42% of the loops' time was writing to clients' sockets, and encoding
failures was under 2%. A refusal is two round trips, the failure and the `RESET`, where an answer is one. So refusing before the transaction begins could save little, and was not built.

If a refusal costs *r* of an answer, a full proxy that is offered 1.25 times its peak and ends everything on time serves *S*, with *S* + *r*(1.25 − *S*) = 1. For 95%, *r* must be under 0.17.
Here it is about 0.7, which gives 42%. **So where the proxy's own CPU is what is short, both aims cannot be met with Bolt,** and we keep the throughput. Where the nodes are short, refusals are free.

## The changes

| Change | Rule |
|---|---|
| `RefusalBudget` | Refusals get a loop's idle time, and a little of a full loop's. Those beyond it stay in the queue, which costs nothing. It replaces the rests, and the refusal on arrival |
| `Backlog` | A queue cannot tell a recovery from an overload once the client's pool is full. So the proxy counts what it owes against its usual rate, and refuses nothing while that debt shrinks |
| A surge | A long queue that no stall explains is refused after 0.4 s |
| A higher limit | Waits may be 75 ms, not 30, since larger batches are cheaper |
| A slow fall | The limit halves in 1.5 s at the fastest. It replaces the deepening cuts |
| No creeping | The least wait drifts up only to 50 ms, and not after a probe has shown that the crowd is the cause |
| Rarer probes, by all | One in 4 s. A proxy with long waits joins it even without a queue |

### Each one's gain, in the models

`PooledClientTest` has two proxies, nodes of a fixed capacity and a client with a pool. `BusyLoopsTest` has loops that are themselves short. These are single seeded runs, each with one change taken out.

| Without | The case | Without it | With it |
|---|---|---|---|
| All of them | 1.25 times the capacity, trips of 8 ms: served, p99 of all requests in ms | 99%, 146 | 100%, 103 |
| | The same with trips of 35 ms | 91%, 418 | 98%, 178 |
| | A load that creeps up to that, on few connections | 100%, 4,409 | 98%, 176 |
| | Refused after a proxy's pause of 1 s at 80%; of 4 s at 50%; the nodes' of 1 s | 1,891; 4,875; 2,651 | None |
| `Backlog` | The same | 1,575; 917; 2,277 | None |
| The surge | p99 with trips of 8; 35 ms | 241; 293 | 103; 164 |
| The higher limit | Busy loops: served a second, p99 of those | 15,105, 93 | 15,702, 204 |
| The slow fall | The same | 15,371, 183 | 15,702, 204 |
| Stopping the drift after a probe | The creeping load's p99 | 4,551 | 176 |
| Rarer probes | Served with trips of 35 ms | 93% | 99% |
| Joining probes | p99 with trips of 35 ms | 421 | 164 |
| The budget | Busy loops | 16,168, 199 | 15,702, 204 |

The model shows no gain for the budget. Real processes with a full proxy do, as the failed attempts below show. Rows with a p99 of 164 are from just before the last change, which made that 178. The bound of 50 ms was not shown to gain anything by itself.

### On real processes

`recent` at size 0.5 on 4 cores, with 8,192 connections. The machine was crowded, and the same build's peak moved between 11,000 and 15,000 a second from run to run. Each figure is from one run of 10 to 20 s that
began from idle, so it includes an onset of 1.5 s. *Late* is over 250 ms, answered or refused.

| What is short | Offered a second | Before: served, late, p99 in ms | Now |
|---|---|---|---|
| Nothing: near the peak | 11,000 | 10,556 with 7,096 refused, 9%, 643 | All, none, 72 |
| | 13,000 | 11,627 with 25,440 refused, 17%, 1,012 | All, 1.6%, 262 |
| The proxy | 16,000 | 10,202, 92%, 5,046 | 11,177, 96%, 5,243 |
| The nodes and members, put on one core | 6,000 | 3,318, 51%, 1,851 | 2,512, 26%, 1,253 |
| | 7,500 | 4,990, 34%, 1,286 | 4,051, 15%, 1,004 |
| | 9,000 | 6,011, 50%, 1,720 | 2,374, 17%, 1,335 |
| | 11,000 | 2,591, 99%, a miss | 3,589, 24%, 1,270 |
| | 30,000 | 4,104, 99%, a miss | 4,401, 99%, a miss |
| Nothing: the proxy is paused for 2 s | 6,000 | 8,572 refused | None |
| Nothing: everything is paused for 1 s | 9,000 | 30,086 refused | None |

The first two rows may owe much to a quieter machine: a build between the two refused 8,270 and 23,395 there. **Neither aim was met on real processes.** With the nodes on one core, the median request ends in under 100 ms,
where it took 0.1 to 5.7 s, but 15 to 26% are late, mostly in the onset. That build between had 0.8% and 3.6% late at 9,000 and 11,000, and served 3,823 and 3,934. It applied the surge rule from idle too.

**Less was served in three of those five rows.** That core's capacity swung between 1,400 and 7,900 a second within runs, and the offered rates were up to several times it. But the loss may be real: such nodes get
cheaper with every statement added, and the old limit crept up to use that, at the price of late answers. Small and the Peak shape were not run with this change.

## Two of those changes were taken back

The figures above are with all seven. They had needed looser limits in `ConcurrencyLimitTest` and `BusyLoopsTest`: p99s of 100 to 250 ms for 50 to 150, and twice as many statements at once. The reviewer put the
old limits back, and changed the system until they held:

| Change | Why it went |
|---|---|
| The higher limit | It bought 4% of throughput in a model, for twice the latency of everything that is served in an overload |
| The surge rule | With the old limit it refused 1,514 statements of a load that the nodes could serve, before the limit had risen to it. It was tuned to pass only beside the higher limit |

Rarer probes then learned too slowly that trips had become long, and 9,386 statements were refused. A probe may now double the least wait, where it could add half. Probing in every cycle until a crowd is proven was tried
first, and failed four tests. Without the surge rule, 2.4% of a 30 s overload with trips of 35 ms end late, at its start. That is a known issue, with its test. [The runs at the peak](peak.md) are with this form.

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| No rests and no budget, with the old limit | Offered 12,500 of `churn`, 331 a second were served in the worst second |
| One refusal for each admission, beyond the old rate | With the proxy on one core, 10,000 a second were served until a hiccup, and then 600 to 3,300. That showed what a refusal costs |
| 4,000 refusals a second on a full loop, always | Offered 16,000, it served 9,172 against the old 10,202, and 91% were late all the same. With 1,000 a second, another run served 12,375 against 11,063. Hence the two rates |
| The surge rule for a proxy that was idle | It refused in `CensusTest`, whose load lasts 0.7 s. A wide cluster also needs seconds to reach its speed after a pause |
| A first least wait of 50 ms, against a cold start's long waits | `SlowRoomyNodesTest` failed. A cold cluster also refused 2,403 in its first seconds, against 774. That agrees with [the look at restarts](restart.md#admitting-less) |
| Each proxy probes when its own limit has moved | A lone probe meets the others' crowd, and raises the least wait |
| Writes keep their places while they commit | Their wait fell from about 150 to 100 ms, and 12,436 were served against 12,747. Not kept, since a stalled partition could then fill the places |
| We guessed that pacing stops in an overload | By reading, it does not |

## What stands in the way

- **A full proxy,** as counted above. A long queue also makes it slower: a request cost 70 to 85 µs with 6,000 waiting, against 57, and the loops stalled for up to 90 ms, probably for the collector.
- **Cold code.** The optimizing compiler gets only idle time, so a cluster that is overloaded from its start stays slow. In the warm-up that we traced, the cores were full and the refusals were of a true excess.
  A cold crowd's wait is still taken for the least, and sign-ins are unchanged.
- **A small pool.** With fewer connections than the limit, the excess waits where no proxy can see it.
- **The start of an overload** still queues for 1.5 s.

**The cost.** A refusal comes after 50 ms, not 10.

## Two other questions

The proxy that got requests while out of the routing table was [the benchmark's doing](bugs/041-f2-the-benchmark-misreported.md). And a proxy does use all of its loops before it refuses: each review that finds
a queue adds one, and every trace of lasting refusals had all of them equally busy.

In a profile of `recent` at 8,000 a second, the loops spent 23% in system calls, 16% on answers to clients, 15% running queries and 7% switching fibers. No method of ours took over 1.2% by itself, so no CPU was cut.
