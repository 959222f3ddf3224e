# Which delays make the tail on many machines

[The last wide run](wide-after-fixes.md) served 38,400 traversals a second at a p99 of 120 ms, over a floor of 15. It left guesses, and none can be
tried on one machine, which loses no packets and has no neighbours.

## The questions

1. When a read is slow, did its proxy stand still, or its node, or neither? Was it cold?
2. What is gained by each of these alone: no benching; hedging only after 25 ms; a least retransmission timeout of 20 ms; background threads that
   run only on idle cores; paced sockets; no relays; a shorter period?
3. That run's p99 fell throughout its minute. Where does it settle?

These are about one machine's load and noise, so half of the wide shape should answer them: 48 storage machines, 18 proxies and 19,200 a second.
