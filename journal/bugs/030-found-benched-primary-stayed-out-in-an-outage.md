# A primary that was benched in an outage of the bucket did not get its partitions back

**Found by** the developer of [another fix](030-h1-flushes-after-an-outage.md), a model, in one run of a benchmark.

**How it showed.** Three real nodes had disk caches with room for their own partitions, but not for all. While the bucket answered 503, one
was paused for 350 ms. It was benched, and let back 0.8 s later. Some reads were refused meanwhile, and until the bucket returned a few in a hundred took
100 ms, not 4.

**Cause.** No node took over a partition in an outage, since it could not warm its caches (P8c). That also held back the one node that had
the data. Each read waited at the cold stand-in, failed there, and only then went to that node. After 15 s the leader would also have
ignored its offer, since it could not use the bucket (P16).

**Fix.** In an outage, a process offers to lead a partition that it has led before, if it has the same manifest or is warm. The leader takes
an offer from a node without the bucket if the primary is without it too. No other node offers then. One used to after five minutes, and only
P16 had kept it from leading.

| The same script, one run each | Slowest read in each 2 s, from the node's return to the bucket's |
|---|---|
| Before | 106 to 111 ms |
| After | 6 to 19 ms |

**Tests.** `BenchedInOutageTest`, with the broken variants P8c3, P8c4 and P16b.

## Still open: reads are refused while it is benched

Only that node has the bytes, and its copy may lack committed writes, so it must not be read (P11). The refusal is retryable, and lasts as
long as the benching. `someCopyAnswersWhileItIsBenched` is expected to fail. These ways out were weighed, and none was built:

| Idea | Why not |
|---|---|
| The stand-in fetches the bytes from the benched node | That needs a new message, and formats are closed |
| Bench nobody in an outage | Every write would wait for a slow node, and P10a would remove it after 600 ms anyway |
| The read waits for the node's return | The proxy cannot tell whether that node has the data. Reads of data that nobody has would again hold their connections for seconds |

A node that has been benched also asks proxies to prefer others until all its copies are warm (P8a). If one cannot get warm, its offers wait
30 s.
