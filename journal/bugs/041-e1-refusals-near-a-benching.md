# Warm traversals were refused in bursts near a benching

**Found by** the run past the peak, on 18 storage machines.

**How it showed.** "No replica can answer in time", for 1 to 3 s, while the machines were 40% busy. On one machine, `churn --size 3` at 12,000 a second with `--at 21-24:slow_disk:storage-0` shows it in about half
of the tries, while the disk is busy.

**Cause.** A stand-in read its new partitions page by page for a second or more, and its queue for the disk overflowed. The proxy took more than 32 reads that were turned away for an overload. Under load, a node
that kept stalling also returned every second, and so repeated the failover.

**Fix.** A stand-in loads its window at once (P8h), and its core loop has all of the disk's slots. Reads that are turned away wait in line, and are refused only once that has stood for 1.5 s. A stalling node stays
benched (P10i). [The journal](../stand-ins.md) has the options, the numbers and the wrong guesses.

**Cost.** A lasting overload of the bucket is refused about a second later than before. A read that every replica keeps turning away waits for its 20 s, if few others do. A node takes about 3 MB more for its slots.

**What stays.** Nodes on crowded hosts are still benched, and leaders replaced. A benched node is not read, even if it has the only warm copy.

**Tests.** `ReadRouterTest`, `RecentWindowTierTest.aStandbyThatTakesOverLoadsItsWindowBeforeAnyRoundOrRead` and `BusyNodesTest`. None shows the slots, which the simulated disk lacks. The broken variants are P10j and P10k.
