# Work that each proxy repeated, or one did alone

## Filters of outliers

Every proxy scanned the label for [its filter](common-values.md), at its start and after each import, and twice if the first scan only counted. With 36
proxies that is 72 scans of cold data at the moment when load arrives. Only the last option was built.

| Option | Why, or why not |
|---|---|
| Publish it in the bucket, with its version. This came with the design | Proxies have no way to the bucket. The directory would have to keep all outliers since that version, or the filter be published again every few minutes |
| Store it as hidden vertices | The same, and each copy goes through three logs and the archive |
| Nodes cache each segment's outliers | Each proxy still takes 9 bytes an outlier, and the cache is in the path of every scan |
| **Copy a live filter on demand, through nodes' memory** | The loader keeps outliers from before it asks, so nothing has to reach back. Nothing is stored, or needs erasing |

One node hands out the turn to scan or to upload, and pieces of 256 KiB are spread over all nodes. At first a proxy that lost its filter just fell silent, and
the others waited four seconds for a copy that would not come. It now says so.

`OutlierTest` shows one scanner at a time, a load with no scan, and a takeover. It was not timed on a large graph. An import or a large transaction still drops every
filter, and the one builder still scans twice the first time.

## Constraints

One proxy built a [constraint](unique-constraints.md), which would have taken days for 40 billion vertices. The catalog now has a mark for each hundredth of the
partitions, and every proxy takes free ones. Finer slices would lose less when a proxy dies, but each mark sends the catalog to every process.

- A failed build names two duplicates, and those must not enter the catalog. So a proxy that finds some refers the slice to the one whose client waits.
- A slice held a pin while it wrote, and proxies have 16 in all. With 36 at work, most scans would have lost their version to the flushes that the build itself causes.
  A scan now keeps up to 64 MiB of rows, and writes after its pin has ended. This was found by reading, and not provoked.
- A failure was reported until the percentage moved. Other slices now move it, so it is reported until the failed slices are done.

In one run on an overloaded machine, three proxies built 1,051,600 entries in 30 s while one of them was killed, and none was missing or stray. **The gain from more
proxies was not measured.** Storage nodes took 104 s of CPU in that run, so they are the next limit.
