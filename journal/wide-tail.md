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
