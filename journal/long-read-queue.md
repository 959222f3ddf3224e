# Long reads queue

**Problem.** [Scans could get short statements refused](bugs/030-h7-scans-delay-short-statements.md). Three things escaped [the pace](serving-through-trouble.md#scans):
each read slept for at most ten times its work, not at all in the second half of its timeout, and not for its first 100 ms. All three grow with the number of scans.

**Design.** The first two exceptions are deleted. One long read of a proxy at a time has the turn, and sleeps off its latest work at the common pace. The others wait in
`LongReadQueue`. Sleeps are no longer booked ahead, so a new pace applies to the next turn. I think that is why the earlier attempt without the limit of ten left a core idle.

The figures are from `LongReadPaceTest`'s model, where short statements take two of four cores. All scans begin at once. Refusals are of 10,000 statements
in the first 10 s, and of 19,000 in the next 19 s. The other columns are of those 19 s.

| Scans | Build | Refused, first and then | Short statements' p50, p99, ms | Scans' cores | A read of 400 ms takes, s |
|---|---|---|---|---|---|
| 4 | Before | 0, 0 | 8, 30 | 1.6 | 1.2 |
| 4 | **Chosen** | 0, 0 | 8, 29 | 1.7 | 0.7 |
| 32 | Before | 3,410, 6,513 | 35, 62 | 2.7 | Not answered |
| 32 | The queue alone | 407, 0 | 8, 29 | 1.7 | 0.5 |
| 32 | **Chosen:** and long after 25 ms while short statements queue | 0, 0 | 8, 30 | 1.7 | 0.6 |
| 64 | Before | 8,600, all | None answered | 4.0 | Not answered |
| 64 | The queue alone | 1,469, 0 | 8, 29 | 1.7 | 4.6 |
| 64 | And always long after 25 ms | 0, 0 | 8, 30 | 1.7 | 7.6 |
| 64 | **Chosen** | 0, 0 | 8, 29 | 1.7 | 6.8 |

I expected the queue to be enough. The refusals that it left came from the head starts: 32 of them are over 3 s of work. Always counting 25 ms as long ends those too, but would
put every heavy traversal behind the scans on a calm proxy.

| Other options | Judgement |
|---|---|
| A fixed number of places, each held until its read ends | Not built. A brief read would wait minutes for a scan, an open result would hold a place while its client thinks, and no number suits both 4 and 400 cores. A turn is held only during a timed sleep, so it cannot deadlock |
| The oldest always first | The read of 400 ms took 12.8 s beside four scans, and did not end beside 16 |
| The least costly always first | As fast for that read, but too many scans advance in step. It fails `ofTooManyTheOldestFinishAndTheRestTimeOutWithoutHarm` |
| **Those two alternately** | Passes both |

**Cost.** "They still finish" is no longer promised. A scan that needs more than is left over within its timeout now times out, where it used to take the cores from short statements.
At the least pace, five minutes give a proxy's long reads 75 s of work. Queued reads keep their memory and their [pins](pins.md), of which a cluster has 16.

**Not shown.** The model never had refusals beside four scans, so it does not explain the 182 of the real run. Head starts are shorter but still add up, so some hundreds of scans at once, or
an endless stream of new ones, are an ordinary overload. A proxy still cannot see another's traversals.
