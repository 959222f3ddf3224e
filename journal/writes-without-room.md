# A write does not wait for room that is not coming

**The problem.** When the bucket fails, the room for unflushed writes fills. Each write then waited for 20 s, and was replayed ten times a second. It held
a connection meanwhile, so an application's pool filled with writers and its reads went unserved, though their data was cached.

**Who can tell that the wait will be long.**

| Option | Judgement |
|---|---|
| The proxy gives up after about 0.7 s | Not built. An idle transaction may rightly hold flushes back for 2 s, and a loader that is only slowed by flushes would begin to fail |
| The node goes by its lease on the bucket | Not built. A bucket that answers 503 ends no lease for 10 s |
| **The node says that a flush has been owed for 2 s** | Flushes begin at three eighths of the room, so in an outage that is usually known before the room is full |

A crowd of writers whose flushes do get through is an overload like any other. Once a team's writes have been waiting for 1.5 s, only 64 may wait on a
loop, which bounds the replays at about 640 a second. Neither refusal rests its connection, since the point is to free it.

**Result.** In `FullRoomTest`, 200 writes a second meet an outage of 4 s. On each of ten seeds no writer was waiting in its last second, and the third second
after it committed 199 to 201. [Before](bucket-lease.md#the-backoff-made-a-short-outage-longer), the backlog took 2.1 to 3.5 s to drain. The writes that
had made up that backlog now get a retryable error.

On real processes, three nodes of 64 MiB took 50 reads and 50 writes of 12 kB a second from JavaScript's driver, with a pool of 100. The bucket then answered
503 to everything for 15 s. These are single runs on a very busy machine, whose slowest read without a fault took up to 97 ms.

| During the outage | Slowest read | Writes |
|---|---|---|
| Before | 4,530 ms | All 750 committed, the slowest after 8.3 s |
| Now | 266 ms | 479 committed. 271 were refused, within 195 ms |

Another 68 were refused after it, which is 1.4 s of them. With half of the answers 503, neither build refused any at that rate.

**Spilling flushes to the local disk was not built.** A flush that is not uploaded can trim no log, and the log is held in memory, where it counts for two
of the three copies of each byte (`Room.takenBy`). So spilling segments would free the smaller part of the room, unless replication and joins also read the
log from disk. A node with the full room of 512 MiB has half of it to spare when flushes stop. By estimate, at 400 bytes for each of the 1,800 halves a second
that the main job brings a node, that lasts six minutes. The benchmark's small nodes last seconds.

[Swapping](swapping.md) has since moved both the log and the changes to the disk.
