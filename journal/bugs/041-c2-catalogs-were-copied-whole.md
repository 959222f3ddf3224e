# Every catalog was a whole copy, so members could not start and proxies filled up

**Who found it.** The tester of things that grow, on 0.4.0. Release 0.3.1 has both.

**How it showed.**

- 700 roles of 900 privileges (a catalog of 12 MB) and 12 named checkpoints served well. After one restart all three members ended with
  `OutOfMemoryError`, at every start.
- With 30,000 property names, 200 statements that each added a name took a proxy from 117 MB to 1,110 MB. 8,000 `CREATE ROLE`s took it to 2.8 GB.

**Cause.** A catalog's size had a limit, but the number of its copies had none. Only the directory's own edits shared parts. Whatever was decoded shared
nothing: each checkpoint's catalog in a snapshot (159 MB, and about 100 MB of heap for each), and each catalog that a proxy was sent. A cached plan kept its
catalog until its text ran again. Every message and epoch that changed a name or a role had the whole catalog.

**Fix.** One class, `CatalogDifference`, writes a catalog relative to another. Applying it gives a catalog made of the other's objects.

| Where | Now |
|---|---|
| Memory | Names are one growing table, of which each `Tokens` sees a prefix. Long lists share chunks, and a changed role shares its privileges. A catalog that arrives whole is rebuilt from its difference, so this holds at level 3 too |
| Plans | A plan is dropped when the engine meets a later edition (`Editions.Memo`). Editions no longer encode names and accounts to compare them |
| Messages and the archive | From level 4, the series of changes since the receiver's version. The leader and the coordinator keep up to 4 MiB of them, and else give the whole catalog. The status has no accounts |
| Snapshots | Format 6 has each checkpoint's catalog as a difference. From level 4 a described checkpoint drops its accounts, which reads of it never used |
| Starting | A member reads its file into one array, and at once compacts it. It sends no second copy of its state while the first is on its way |

Below level 4 a member's file must suit 0.4.0, for a rollback. So it holds format 6, sends that to members of this build, and expands it only for its file and
for an older member. If the expanded form would pass a message's 256 MiB, it stays compact, since 0.4.0 could not have admitted a member then.

| What lost | Why |
|---|---|
| One difference from an epoch's start to its end | A restore may begin at a checkpoint within the epoch, and a proxy may be ahead of the version that it named. Neither has that base |
| A version on every item, as placements have | Dropped roles need tombstones, and every stored item changes |
| Storing each distinct list once in a snapshot | One `GRANT` between two checkpoints makes the lists distinct. One to every role makes the roles distinct too, so differences go down to privileges |
| Keeping privileges encoded | Smallest, but `HiddenKeys` walks them for writing statements. Their names are interned instead |
| Dropping described checkpoints' accounts at level 3 | A slow coordinator of 0.4.0 could describe the checkpoint again, with no users |
| Only sharing, with plans kept | 10,000 stale plans could each keep another replaced user of 1 MiB |

**Measured**, on four cores, at the usual heaps:

| | 0.4.0 | Now |
|---|---|---|
| A member's live heap, with 700 roles | 140 MB | 41 MB |
| Its snapshot, with 12 checkpoints | 159 MB | 12 MB |
| A proxy, after 200 new names on 30,000 | 1,110 MB | 36 MB |
| A start of the cluster that 0.4.0 left | Never | 24 s |

**What it costs.** The leader compares two catalogs for each change, mostly by identity. A change of the catalog drops every plan, each of which would have been
made again anyway. Until `admin finalize`, snapshots on disk, messages and epochs are as large as in 0.4.0.

**Tests.** `LargeCatalogTest`, `CatalogDifferenceTest`, `CatalogCostTest` and `EditionsTest`, with the variants K5v, A4v and A4w. The simulator now compares each
restored catalog with the log's byte for byte, where it compared versions.
