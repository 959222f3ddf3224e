# An independent check of history and of merges in steps

Someone who wrote none of it tried to break the new code on real processes, mostly at 8749aaf2. The cores were saturated throughout, so it judges safety
and not speed.

| Run | Result |
|---|---|
| Restores by copy and in place, with 6 faults and merge jobs of 96 KiB | Equal to the model, within 1 s of the time asked for. **`admin erase` timed out after 240 s**, perhaps for the tiny jobs |
| Merges in steps, with 18 faults | 81 snapshots were right. **Availability failed**, with 11 refusals and 38 slow answers |
| An upgrade from 22c4b910, 70 s without the bucket, two restores and an erasure | Held |
| `asOf` with rights, a checkpoint during an erasure, 488 paged statements, late edges across transactions | Held |
| `verify --cold --copies --imports`, seed 7310442 | Stopped before its verdict. One recovery took 159 s |
| 600 simulator seeds from 7310001 | Stopped unfinished, with no failure printed |

Three more runs failed or missed their aim through their own set-up. Not tried: relays, the timing of benchings, cut networks, the bound of 3 s under load,
users after a restore, and erasure's deadline without `admin erase`.

## Found

1. **A restore could lose the whole graph.** After a kill or one stray write during a restore in place, the next restore chose the failed cluster's empty
   history, and reported success. An erasure then deleted the original. It was fixed in 27f406fa, and the stray write was tried again.
2. After a restore in place that was killed just past its attach, `admin erase` reported success with a deleted value left. It is now refused. Such a cluster
   still misses erasure's deadline, and a rerun cannot finish it.
3. `verify --copies` waits for an epoch that an idle cluster never makes. So a copy from history that starts after the load has ended fails. This is open.
4. Six of 14 awkward files without a header lost their first row. This is a known issue.

## Tests that changed

`PacedIoHandlerTest` no longer depends on an idle machine, but no longer covers `NettyLoop`'s use of the handler. `ConcurrencyLimitTest` lost its case of one
loop crowding out another. `PacerTest`, `FlowControlTest`, `RelayChoiceTest`, `CoreLoadTest` and one case of `CensusTest` follow new rules, and cannot be compared.
The rest were judged as strict as before, by reading.
