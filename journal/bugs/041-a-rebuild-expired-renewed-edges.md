# A rebuild let renewed edges expire, and took large keys for generated ids

**Found by** the fixer of A7, who left both open. Reading gave a relative of the first.

## Renewed edges

**How it showed.** In the lost writes an application renewed its edges, and then called `expireBefore`. The rebuild kept the cutoff and lost the renewal, so the edges were gone.
Only a first cutoff or a new unit was looked at. An ordinary later cutoff did the same, and the command did not even count those edges.

**No rule can decide it.** Take one history with the renewal and one without, where the edges lie wholly in the lost partitions. The archive, the directory and the kept
partitions are the same in both. In one the edge must live, and in the other it must not come back.

**Fix** (Q8). The rebuild finds every cutoff that someone has moved since the archive's end. If one expires such edges, it changes nothing, and asks for
`--doubtful-edges keep` or `drop`. A retention that has only run on with the clock asks nothing, since the archived graph expires in just that way.

| Option that lost | Why |
|---|---|
| Always bring them back without a time | Expired sessions and erased data would return for good |
| Treat every cutoff as a first one, where one renewed edge saves all | With a cutoff every minute, each rebuild would bring back a minute's expired edges |

**Cost.** A rebuild may have to be run twice. After any cutoff in the tail, it reads the lost partitions' rows once more.

## Keys from 2^41 up

**How it showed.** A vertex from the lost writes came back without its key, if that had been released and lay where ids are generated. That range is narrow in a new
cluster. In a restored one it is over 10^14 wide, and takes in 13-digit article numbers.

**Fix** (Q3). The release writes an entry for each vertex's value, and most land in kept partitions. An entry for the number in its owner's id proves a key. So does
a kept edge that is no later than the label's first such entry, since the key still held then.

**An idea that failed.** Proxies could drop their leases of ids at a release, so that only the tail's ids need count as generated. But a replayed transaction
keeps the ids that it drew before, and a proxy of 0.4.0 keeps its lease. Either would make the rebuild invent a key.

**What stays.** A vertex has no proof if its own entry was lost too, and its first kept edge came after the release began. The command prints its id, which holds the number.

**Tests.** `RebuiltRowsTest`, and the broken variants Q8e and U13f.
