# Making a run on many machines cheap

## The problem

The wide run was planned for two releases and made for neither, since it took hours of hand work. When it was at last made by hand, on
22c4b910, the documented commands turned out not to work at all: a proxy beyond loopback needs a user, and the benchmark could not sign
in. Nor could `bench audit` or `verify --attach`, and none of the three could reach attached proxies under TLS. No test had crossed a real
address. The one script, `bench/width`, ran only on one machine.

## Options

| Option | Why, or why not |
|---|---|
| A driver that logs in to each host by SSH | Sites differ in how hosts are reached, and some forbid it. It would also be the only part that cannot be tested here |
| An agent on each host that takes commands | A remote shell of our own, without authentication |
| **One command for each step, run on all hosts at once; each finds its part in a shared plan** | Chosen. It works under any parallel shell, and on one machine with loopback addresses, which is how `MachinesTest` keeps it working |
| Shell or Python, as before | Not linted or typed, and not in the release archive. In Java it reuses the benchmark's own waiting, sign-in and blob controls |

**Costs by role** come from a small process on each host that samples `/proc` and the servers' counters every 3 s. The other way, a reading
before and after the measured seconds, needs every host to learn when those begin. With samples, only the generator's log has to say so, and a
server that is restarted under a fault loses at most two samples. Packets are the kernel's count of TCP segments sent, bare acknowledgements
included, so roles that share a host cannot be told apart.

**The floor** polls its sockets every 100 µs, since Java's selector cannot wait for less than a millisecond. That adds under 0.2 ms to a hop,
against the 20 ms and more that it is there to show. Its default fan-out of 1, 3 and 5 is a little under the 9.4 requests that a traversal
made on 96 machines, so it flatters the network and not the product.

## The rehearsal

Five network namespaces on a bridge, with four storage nodes and 200,000 accounts, went through every step at the first attempt, with no wrong
answer in 5,331. The machine was overloaded by other work, so its latencies say nothing.

## What only 96 machines can answer

On one machine a packet costs 5 µs and a wake-up about 50, and 96 nodes do not fit. The simulator counts packets but gives work no time. So:

1. Does pacing lift the wide shape from no rate at all to 38,400 a second? Run the floor first, at 19,200 and 38,400 with holds of 0 and 4 ms.
2. The simulator counts about 22 packets for a traversal and 0.9 syncs for a write, where real machines sent 42 and took 4.7. What do they now?
3. Which period do the proxies settle on, and how long does the ramp from idle take? A write's median is about eight periods, so at 4 ms its
   p99 has no room.
4. Does the leader's machine keep up, with about 500 ticks a second from each proxy and 10 heartbeats from each node?
5. Are healthy nodes still benched, or leaders replaced, when no fault is injected?
6. Do read relays win anywhere? If not, they go.

[The run](first-paced-wide-run.md) answers most of them.
