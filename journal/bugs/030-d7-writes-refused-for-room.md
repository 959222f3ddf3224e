# Writes were refused for room after a restart, and beside a text index

## After a restart

The tester of service, a model, restarted a node while the bucket was down and its writes were swapped out. A few writes failed at once with
"no room", though twice as much was then taken. A restart brings whole logs back to the heap, and none can be swapped until its primary says
how much is replicated. The node found nothing to swap, and rejoined full and "not swapping". It now counts as swapping while such logs take
over an eighth of its threshold, so writers wait a tick or two.

`FullRoomTest.aNodeThatRestartsWithSwappedWritesGetsNoneRefused` lost 3 writes without the fix, on one of its three seeds.

## Beside a text index

The tester of stress, a model, loaded texts of 20 KB under a text index. Another client's small writes were refused for minutes: 189 of 509
when I ran it. A flush built its files of terms before it freed any room, at about 1 MB a second. Terms did not count as work either, so a
merge seldom let the flush have their common thread.

A flush now indexes at most 500,000 terms, and leaves the rest to the index job. Terms count as rows do. The same load then took 25 s, with
no refusal. The cost is that searches scan such a segment until it is indexed, and that a busy node paces text builds by their terms.
`LongTextFlushTest` failed without the fix.

## After the bucket returns

The figures of 0.3.0 had 1,491 requests refused just after an outage of 60 s, at 12,000 traversals a second on 8 cores. On 4 cores, with
`bench churn --size 1 --nodes 4 --rate 3000 --at 5-65:throttle:100`, I saw the stall but no refusal. Every partition's flush falls due at once
when the bucket returns. While swapping keeps the room free, those flushes now take turns over six seconds, as a backup's do.

| Single runs | Worst second's p99, ms | Seconds over 100 ms | Refused |
|---|---|---|---|
| Before | 2,277 | 6 | 0 |
| After | 1,196 | 5 | 0 |

So a stall remains, and nothing shows that the refusals at the full rate are gone. `FullRoomTest.theFlushesThatAnOutageHeldBackTakeTurns`
failed without the change.

## Two weaknesses that an unrelated change exposed

A change of timing made three cases of `FullRoomTest` fail, which had passed by luck.

- A primary whose own log was shorter than the average was asked for no flush, so it never said that flushes had stalled, and writers held
  their connections. A failed flush now stays owed under pressure. My first two tries went by the lease, which that node still held.
  I left one of them in, and it refused a new cluster's first writes in five other tests, before any lease was granted. It is gone.
- A team's use of the room was estimated from what the node's led copies had on the heap. If just those were swapped out, one team filled
  97% of the room. Swapped bytes now count in proportion.
