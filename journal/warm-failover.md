# Failing over, and back, without meeting the blob store

Figures are measured. Latencies are in milliseconds.

## The problem

On twelve machines, faults that only slow a node were hidden, and those that remove one were not. A pause gave a second of 313 ms with 58 refusals, a power cut
252, and a zone's return 649 refusals over 8 s ([reference-cluster.md](reference-cluster.md#faults)). Detection could not be the cause: writes, which wait for it, stayed under 80 ms in the same seconds.
What missed was traversals, by about the time of two blob reads, and not in the first, short pass.

The raw files of those runs were gone, so the causes below come from reading the code. Most of them now have a small simulated test. They were cured together, so their shares are not known.

## Why a successor was cold

| Cause | Cure |
|---|---|
| A standby's copies waited until every served object was on disk. With moves always running, some partition was usually arriving | The window's segments are *essential*, on the primary and on its successor, and have their own queue |
| A full cache took a new segment only after four misses in each block | Essential copies evict the others, and are never evicted by them |
| A resident segment reached the disk only after one or two minutes. An eviction before then, which standing in causes, sent its readers to the blob store | Where memory is short it goes to disk first, and is loaded from there, so it is still downloaded once |
| A successor switched to a new manifest without waiting for its segments | It waits, unless its memory for writes is nearly full |
| A successor with no room for footers never learned the old segments' time bounds, which every hop needs in order to skip them | It reads each footer once, and keeps the bounds |
| While the first target moved, the second was not the successor, and let its window go | The second target always counts as one |
| A failed fill counted as done, so a move went ahead cold during an outage | Only a full or failing disk ends the wait |

Essential segments are replaced within minutes and old ones last for hours, so they fill separate files, which then empty whole. Background fills leave a sixteenth of the cache free.
Without that, they would take the room of each dead segment, and the next flush would evict them again.

I considered keeping the window on all three disks, which needs no notion of a successor. It would add half again to the downloads of every flush, for a copy that matters only in a double fault.

## Handing back

The balancer gave a returning node its primaries after 5 s, or at once if it had been out for under a second. A new first target got 4 to 30 s, by the partition's size. None of these times knew anything:

- After a zone's return, 5 s was too soon. The node's own notion of warm was no better: it was satisfied once a load had been *declined* for lack of room, although the next plan would make the room.
- After a stall it was too slow. A plan made just after a change had earned no allowance yet, changed nothing, and so was followed by an idle second. Hand-overs went at about six a second, and those that
  were being held back used up the allowance too.

Now `Tiers.isWarm` compares each object with the last plan that knew the node's present role, and the node offers to lead (P8c). Moves and the warming notice to proxies use the same test.
The three times are gone. One bound remains, on the node, so that a copy that never warms cannot hold a move for ever.

## A hedge that was refused

A read whose primary was silent, and whose hedge was refused, waited out its second of patience and then asked the silent node again. It now goes to the third replica at once.
That fits the second of 975 ms with a proxy cut off from a node, but so does [the line that stuck](flow-control.md#a-line-that-stuck), which was mended first.

## Result

Twelve machines, `churn` at 11,000 traversals a second, c4fba515, one run with each fault held for 20 s. The earlier figures are the worse of two runs of 30 s, on other machines, and the builds differ in much else.
No answer was wrong, and no warm traversal or write was refused. With no fault the p99s were 34 and 44.

| Fault | Before: worst second, refusals | p99 of traversals, writes | Worst second |
|---|---|---|---|
| A node is paused | 313, 58 | 31, 41 | 70 |
| Its power is cut | 252 | 32, 40 | 58 |
| It restarts with an empty cache | 96 | 35, 43 | 59 |
| A proxy is cut off from it | 975 | 35, 43 | 70 |
| A zone is cut off, with the 11 s after its return | Refusals, 649 | 32, 42 | 84, the first |

The zone's nodes were answering reads again 1 to 5 s after they were heard. Each p99 also covers the 11 s after its fault.
The nodes' memory for writes was nearly full for much of that run, so successors seldom waited before switching manifests, and that cure was hardly tried.
