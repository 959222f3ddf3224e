# What makes the tail on 96 machines

[The first paced run](first-paced-wide-run.md) held no rate, with every machine half idle, and left only suspects. None shows on one machine, where
no host steals time and a packet is cheap. So this run uses a build with switches that can be turned while it serves, and timers on each stage.

## The questions

1. How much of the tail goes if nothing is ever benched?
2. Do the blob requests of `recent` stop then?
3. Which stage has the tail: a read's round trip, the version's tick, or the loops' own delays?
4. Only 1 read in 600 was hedged. What does hedging after a fixed time gain?
5. Do relays win against `never`?
6. What do one loop for each proxy, and twice the proxies, gain?
7. Where does a storage machine's CPU go, at 1,500 µs a traversal against 250 on one machine?

## The set-up

80b78e60 with [the switches and timers](wide-tail.patch), in the shape of the first run, with the seed 41177. Benching was off throughout. The
workload was `recent`. In each of the two long runs the settings changed every 10 s, in a cycle, so that all met the same hosts. A figure is the median
second of one setting's 10 s, in the last full cycle. No answer was wrong in 7.6 million. It took 28 minutes and 154 core-hours, of which about 30 were idle.

| At 19,200 a second, ms | 12 proxies: p50, p99, writes' p99 | 36 proxies |
|---|---|---|
| The pacer's own period, no relays | 40, 225, 230 | 13, 77, 87 |
| A period of 2 ms | 33, 175, 194 | 21, 80, 95 |
| Of 4 ms | 41, 218, 202 | 30, 90, 109 |
| Relays | 33, 155, 147 | |
| Relays and 4 ms | 50, 174, 170 | 46, 133, 116 |
| A hedge after 20 ms | 36, 248, 218 | |
| A hedge after 16 ms, and 4 ms | 38, 215, 208 | 28, 120, 127 |
| The floor, held for 4 ms: the median sender | 23, 51 | |

With 36 proxies and 4 ms, **38,400 a second were served with no error**, at a p50 of 39 ms and a p99 of 160. That took 30 packets a traversal. With 12
proxies, 3% of 28,800 were refused.

## The answers

1. **Little or none.** At 9,600 a second the p99 was 73 ms, where the first run had 69 with benching, on other hosts.
2. **Yes.** They fell from 1,500 to 3,400 a second to 100. So benching made them, by giving leads to cold stand-ins.
3. **The tail is made on the proxies' machines.** A proxy's ticks and its reads go to different machines, yet are slow together, and in step with the time
   that its host withholds. Between two nodes a trip with a sync took 3 ms, and 21 at the p99.

   | One of 12 proxies | Stolen | Tick's p50, p99 | Read's |
   |---|---|---|---|
   | The best | 0% | 3, 16 | 3, 11 |
   | A middling one | 10% | 7, 24 | 8, 32 |
   | The worst | 35% | 30, 83 | 36, 98 |

   Of 36 proxies, three lost 40 to 57% of their time. The generator gives each the same share, so those 8% of the requests are the p99. The floor hid
   this, since it reported the median sender.
4. **It loses.** The queue is at the sender, so a hedge joins it, and goes to a copy that is cold.
5. **They win when a proxy's network is full, and lose otherwise.** So they stay.
6. Three times the proxies lifted what is served from under 28,800 to 38,400 or more. One loop for each was not tried.
7. **Mostly to the tunnel.** At 28,800 a second a node's JVM took 0.2 cores, and the tunnel 0.5. A proxy's JVM took 0.8, and its tunnel 1.3, in two
   single threads. That is about 30 µs for a packet each way. A socket write takes the JVM only a few, so a pacer that times its own writes cannot see the cost.

Also seen:

- A deaf hold costs a whole period on every trip, since the reply waits for the next turn too. Where a link carries under one message a period, it shares nothing.
- A proxy sends a bare acknowledgement for nearly every Bolt request. They are also a fifth of what it sends to nodes.
- Refusals at 19,200 lasted for the first 90 s, with every JVM mostly idle. The limit on concurrency seems to rise too slowly where trips are long and noisy.

My guess from the first run, that the tail was cold reads after benchings, was wrong.

[The next run](wide-after-fixes.md) tries the fixes.
