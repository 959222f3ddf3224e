# What the directory costs, and two cheaper syncs

## The problem

With four nodes and one proxy, the three members took 0.59 cores at 9,000 traversals a second. They logged an entry in every period of 3 ms, at well over a millisecond of CPU each.
Figures are from a 32-core Xeon virtual machine that was busy with other work.

| Threads, under `churn` at 6,000 a second | Cores | Times scheduled a second |
|---|---|---|
| The members' loops | 0.20 | 4,560 |
| JRaft's writers of the log | 0.13 | 4,112 |
| Its threads that take, send and apply entries | 0.07 | 2,477 |

## Fewer hand-offs: 3%, not kept

The plan was to move the log onto the member's loop. [fewer-raft-wake-ups.patch](fewer-raft-wake-ups.patch), against 18ada371, removes the hand-offs that JRaft lets one remove. The variants ran side by side,
twice, under `bench directory --partitions 64 --reads 300 --writes 300`, which made about 210 entries a second.

| | Leader's cores | All three | A commit's tick, p50, ms |
|---|---|---|---|
| As it is | 0.163, 0.154 | 0.318, 0.323 | 1.11, 1.22 |
| New entries are sent to followers from the loop | 0.147, 0.146 | 0.309, 0.311 | 1.14, 1.20 |
| And followers apply entries once in a heartbeat | 0.147, 0.148 | 0.308, 0.314 | 1.08, 1.29 |

By counting wake-ups I had expected a fifth. The work only moved to the loop. The first change also depends on which of JRaft's classes starts a task, which is too much for 3%. I infer that
the whole log on the loop would not gain much more, since the packets and the three syncs would stay.

## Fewer entries

So the way to save is to log less often. A busy proxy that is alone now sends its commits in every second period, and asks for versions as often as before. In the simulator that halves the entries.
By arithmetic it adds 1.5 ms to a write on average, and 3 ms at most. A few clients that wait for each answer have no period, and so no gap. With several proxies, whose
ticks are not in step, the gap is unchanged.

I first bounded the gap by what the clients can bear, as other holds are. But `churn` at 6,000 a second had logged 355 entries a second, so its period was under 3 ms, and was itself that bound. The rule would have done nothing there.

**The gain in a real cluster has not been shown.** Two pairs of `churn` clusters collapsed, at a load average of about 160. In a pair under `fraud --size 0.02 --only add_transfer` at 1,500 writes a second, on that same machine,
the log's writers ran 11% less often without the bound than with it, and writes' median went from 16.3 to 17.0 ms. There a round took longer than a period anyway.

## Small folios

A tenth of the CPU of a node's log thread was in `mpage_process_page_bufs`, which goes through the blocks of one folio. Log files were filled with zeros a megabyte at a time, or half of that in the
directory, and ext4 on a recent Linux then caches them in folios of that size. Each append of a few kilobytes paid for all of one.

A loop in C appended 3,000 bytes and synced, to four files in turn, with a millisecond's sleep before each. These are medians of 1,200, in two runs:

| CPU for an append and its sync, µs | | |
|---|---|---|
| Filled by writes of 1 MiB | 96 | 128 |
| **Filled by writes of 4 KiB in the first run, and 16 KiB in the second** | 74 | 91 |
| `O_DIRECT`, with or without `O_DSYNC` | 67 | 80 to 82 |

Both logs now use `Preallocation`. Direct writes would save a tenth more, for aligned buffers and a second way to write.

## What is left of a traversal

In profiles of a proxy and a node at 22,000 a second on quiet cores, where a traversal took 294 µs before these changes, nothing else stood out. These are rough, since each is scaled from one process:

| | µs | Why it was left |
|---|---|---|
| Backups applying writes | 10 | A standby that only logged would have to catch up just when its primary stalls |
| Cold reads | 11 | [They are for old data](window-layout.md#which-reads-go-cold) |
| Flushes, merges and index builds | 9 | |
| The blob client, the disk cache and the blob service | 22 | About three fifths of the GETs confirm uploads (B7, B8) |
| The archive's scan of the logs | 1 | With its tenth or so of the blob requests, the archive is about 1% of the whole |
| The proxy's system calls for clients | 18 | One each way for a request |
| Switching its fibers | 10 | |

The proxy allocated 23 KB for a traversal, and no site had over 3% of that.
