# Where an index build's time goes

A build of a million rows [took 4 to 7 times Neo4j's CPU](deep-partitions.md#against-neo4j), and 17 to 47 s on [96 machines](wide-after-fixes.md). All figures here are
from a machine with several times more work than cores.

## A small build is mostly the compiler

A million vertices in 1,024 partitions on three new nodes took 50, 10.5 and 7.2 s of CPU in three builds, with all processes counted, and with
[locators](locators.md) gathering. The guess had been a job, an object and a manifest for each partition. One node's profile:

| Share of its samples | First build | Third |
|---|---|---|
| Compiler threads | About 85% | 35% |
| The job that reads, sorts and writes | 1.4% | 12% |

So no change to the job can meet Neo4j's 13, 7.5 and 5.0 s, which were not measured again. **That target is still missed in new processes.** Once nodes
[optimized later](stalls.md), the three builds took 28, 12.5 and 10.3 s, in one run.

## A large build is the rows

The worker's CPU for each row, in nanoseconds, for a resident segment of 500,000 vertices. Each is the best of six or ten builds.

| Values | Before | After |
|---|---|---|
| Emails | 2,140 to 2,220 | 1,100 to 1,270 |
| 1,000 integers, from records | 235 | 287 |
| 40-bit integers, from records | 410 | 342 |

Strings were sorted by comparing boxed values, and hashed in sorted order, with cache misses at each step. They are now sorted by six characters at a time, as
numbers, and hashed as they lie. The two were not measured apart. The code for integers is unchanged, so their rows show the noise. A radix sort gave them 274 and 434: it gained nothing here, where the JDK sorts with AVX-512. It was not timed
on a processor without that, and was taken out again: [the patch](radix-sort.patch).

## On many machines it is the pace

By arithmetic, a node's 3.3 million rows, with their windows and files, waited 10 to 12 s for the pace alone, and 21 million would wait 27 s or more. The first million
still go at 250,000 a second, so that small clusters are as they were. The rate then grows with the square of the rows done. Past a million a second, it is bounded by a
third of the worker's time, so only cheap rows go faster. In `JobPaceTest`, 24 million rows of 100 ns take 13 s, where the old rule gives 29. Its effect on p99 was not measured.

On many partitions the limit later turned out to be [jobs that took turns](overlapping-builds.md).
