# Timing the stages of a request

Every wide run needed a private patch to tell where slow requests spent their time ([the last one](half-cause.md)). That patch used maps by name,
a system call in every turn and an object for each request, and took over 6% of the proxy in that run's profile.

## The design

Every wait of a transaction already goes through its `Lifeline`, so that is the one place that reads the clock. A wait names its `Stage`. The
answer that ends it brings the node's times, and `Timeline` alone divides the wait. Stages add up to the transaction's life.

| Question | Chosen | Weighed, and not built |
|---|---|---|
| Where the times are kept | An array that the loop lends to each transaction | An object for each. Spans of a tracing library, which are sampled and so miss the tail |
| How a node tells them | Five 12-bit numbers in one `long`: a byte for a warm read | A record, which both sides allocate. Histograms on nodes alone, which cannot say what slow requests met |
| A prepare's own sync and first backup | A chain through the waiting requests, with two cursors | The time of the latest sync, which a busy partition overstates. A walk of all waiters at each acknowledgement |
| What is a stall | A turn and its oversleep that pass the longest period, 3 ms | Telling collections from lack of a core, which was the patch's system call, 4% of the proxy |
| What is slow | 50 ms for the counters, and still a second for the log | A log from 50 ms, which would write in every second of a healthy cluster |

## What it costs

One rehearsal of `bench machines`, with four nodes and everything else on four overloaded cores, ran `churn` at 1,200 a second. Of 3,846 samples
in the proxy's event loops, 35 were in the timers: 0.9%, give or take 0.15. Half of those were the sums at a transaction's end. A quarter of the
transactions were slow, which adds to that. Those sums have since lost an iterator, and were not profiled again. The nodes' cost was not measured.

That run also shows what `sum` prints. It was short of cores, and stalls in the proxy and the nodes were 43% and 24% of slow reads' time.

## What it does not see

- A stall is an upper bound, since the message may have come near its end. So it gets only what the measured stages leave.
- A pause that begins while a loop waits for its sockets, and the stalls of a proxy's `io` threads and of relays, count as the trip.
- The time before a transaction begins, in a socket or behind the connection's earlier requests, is in no stage.
- Cold queries and calls that wait for a job count among the slow reads. They show as `read_bucket` and `other`.

`StageTimesTest` slows one thing at a time in the simulator, and finds it in the metrics. `read_bucket` has only `TimelineTest`: the rehearsal's data fitted the disk cache.
