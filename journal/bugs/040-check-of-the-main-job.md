# A check of deferring backups, the commit path, hot data and the deleted relays

A model that wrote none of them read the changes to the main job from 1fdf31c9 to d0d5a4b8, and ran real processes under faults. It found no lost write and no wrong answer.
Combined updates and edges by id had checks of their own, and were not read here.

## Found, and fixed

- **A proxy refused to start with `--relays`.** Release 0.3 documented the flag, and an upgrade restarts a proxy with the flags that it has. It is now taken, with a warning (`ParserTest`).
- **No test sent a read through a relay any more,** though old proxies do during an upgrade. `RelayedReadTest` does.
- **`CensusTest` had lost its limit on hedges** when its five troubles went from relayed reads to direct ones. The stricter of the two old limits, 0.5% of reads, is back. The worst case has 0.37%.
- **Three tests of `LargeMoveTest` had gained a wait of two minutes,** one of them before a kill. Two pass without it, and now run both ways. The third needs it, since P8c no longer waits for
  more than the primary has, and a new test holds its old timing to that rule.

## Changed tests that were left

| Test | Change | Why it may stay |
|---|---|---|
| `StandInTest` | Counts only the requests to keep an object as served | The disk cache now decides by rank. `DiskCopiesTest` shows that the served get a small disk |
| `DiskCopiesTest` | No longer demands that a standby has nothing on a small disk, nor names the object that is dropped | Spare room is now used on purpose. What is served must still be whole |
| `DiskCacheTest` | 70 reads make a block hot, not 10 | That is the new rule of admission. It is no fault test |
| `SimCluster.isSettled` of the node's tests | Asks the log for undecided transactions | A deferring backup's own list could be empty too soon |
| `StalledMemberTest`, `LongReadPaceTest` | Known issues became assertions | Stricter |
| The simulator | One proxy no longer insists on relays | They are gone |

R2a changed with the line that it patches, and `CommitTest` still catches it.

## Suspected, and cleared by reading

| Suspicion | Why not |
|---|---|
| A read waits for a catch-up (P18), the copy is replaced first, and the old one answers without its deferred records | The old one is closed before the read resumes, and a closed copy is refused |
| A read that starts early (T7) misses a deferred write | A copy is marked as behind before it acknowledges, and every read looks at the mark as it arrives |
| The archive, the feed or a locator sees a copy that is behind | All go through `Replica.served`, on the core loop |
| A held batch (P19) is never sent | It has an alarm for one period |
| A log's position is passed on once, and its tick is lost (P7) | Every tick of work repeats it until one is answered |
| Told lists (P8d) outlive an erasure, or are another object's | They stay in memory, under an object's name, and a job's names have a nonce |
| An old node gets a new message | Hot data and silences (P10f) wait for level 3 |
| The longer wait for warmth holds up a repair | Only moves wait |
| The planner's table keeps a stale "settled" | That depends only on the placement and on nodes' lives and incarnations, which it follows |

From level 3 the cache's own encoding of lists and row groups passes between nodes, so a change to it needs a level.

## Runs

These could break BR1 to BR5, BR7, BR8, DUR1 to DUR5, ISO1 to ISO7, ERR1 to ERR4, AVL1 to AVL5, AVL7, AVL9, SLO2 to SLO7, IDX1, ERA2 and the upgrade without a stop. The machine's load was
100 to 200 on 32 cores, and no build had a start-up cache. The named scenarios are those of the outside checker of promises, run for one or two minutes.

| Run | Build, cores | Result |
|---|---|---|
| `verify --cold --feed`, seed 701 | b377fc8a, 8 | 27 passed |
| 0.3.1's `verify --planned --upgrade-to`, seed 702 | b377fc8a, 8 | Stopped by hand, since it could not end in its time slot. It reported six violations, all from that stop |
| The same | a9c8902c, 8 | 27 passed: there, back, there and finalized, with 88,867 writes |
| `verify`, seed 706, 500 a second | d0d5a4b8, 4 | 26 passed, but it got through only three rounds, all against one member. Recoveries took 18 to 33 s |
| `cuts`, seed 704 | b377fc8a, 4 | All held |
| `failover`, seed 703: 0.3.1's proxies with `--relays always` and one of its nodes, beside new nodes and members | b377fc8a, 4 | 3,511 reads were relayed, and none was wrong. **AVL1 failed:** three answers took 5.2 to 5.7 s, 10 s after every process had been killed |
| `erase`, seed 705, first compiler only | a9c8902c, 3 | All held |
| `stale`, seed 708, first compiler only | d0d5a4b8, 3 | All held, through 16 faults |
| `failover`, seed 707 | d0d5a4b8, 4 | None wrong. **AVL1 failed** after every process had been killed: 106 refusals, since proxies were not yet listening, and 18 answers over 5 s |
| The same again, to compare | d0d5a4b8, 4 | None wrong. **AVL1 failed** in the same round: 197 refusals, 13 late answers, and service after 17.5 s |
| The same, side by side with that | 1fdf31c9, 4 | None wrong. **AVL1 failed** there too: 106 refusals, 9 late answers, and service after 16.4 s |

So the lateness is the known issue of starting everything on few cores, and older than these changes. One pair cannot tell whether the extra second is real.

Not checked: an upgrade amid kills, overload, more than five nodes, and the times in SLO2 to SLO7.
