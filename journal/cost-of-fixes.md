# What the fixes of release 0.2.0's bugs cost

```sh
./keystone bench fraud --size 0.2 --rate 5000 --seed 2027 --warmup 30 --seconds 30 --server-cores 0-7 --load-cores 8-11
```

That ran on 271d43c0 and bcae5bb8 in turns, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Every run held its rate,
with no error and no wrong answer.

| Runs in order | 271d43c0 | bcae5bb8 |
|---|---|---|
| CPU for a traversal, µs | 896, 921, 919 | 908, 905, 1,015 |
| Traversals' p99, ms | 4.7, 5.6, 4.7 | 5.1, 5.1, 5.4 |
| Writes' p99, ms | 12.4, 14.9, 12.9 | 13.1, 13.1, 14.2 |

Each new median lies within the old range, so these runs show no cost. The worst new run took 10% more CPU than any old one. They say nothing of
the peak, or of [overload](bugs/e5-benching-in-turn.md). Nothing was tuned.

The same command then ran on the final code:

| Runs in order | 271d43c0 | 81112b00 |
|---|---|---|
| CPU for a traversal, µs | 904, 868, 933 | 925, 980, 1,078 |
| Traversals' p99, ms | 5.2, 4.6, 5.4 | 4.9, 5.2, 6.0 |
| Writes' p99, ms | 12.9, 12.6, 13.9 | 13.2, 14.1, 16.0 |
| The worst second's p99, ms | 12.9, 8.0, 42.5 | 9.5, 16.6, 32.0 |

Again every run held its rate, with no error and no wrong answer. The medians show 8% more CPU and 9% more at the writes' p99, both above the old range.
Traversals' median p99 is the same. The new runs spread by 17%, so the size of the cost is uncertain, and which fix causes it was not measured.

## Beside flushes, moves and index builds

```sh
./keystone bench churn --size 0.1 --memory-percent 70 --up=--disk-cache=1g --rate 3000 --seed 2027 --warmup 40 --seconds 30 \
    --server-cores 0-5 --load-cores 6-9
```

That ran in the same way on 271d43c0 and e8c633d9, which has [the seals](bugs/found-copy-swapped-in-just-after-a-flush.md). Every run held its rate,
with no error and no wrong answer.

| Runs in order | 271d43c0 | e8c633d9 |
|---|---|---|
| CPU for a traversal, µs | 1,617, 1,655, 1,576 | 1,655, 1,728, 1,671 |
| Traversals' p99, ms | 12.5, 13.4, 12.2 | 16.3, 16.9, 19.8 |
| Writes' p99, ms | 22.0, 25.1, 22.4 | 28.5, 29.2, 32.6 |
| An index build, s on average | 3.0, 2.9, 2.9 | 4.5, 4.5, 4.5 |

Here the fixes do cost: 3% more CPU, a third more at p99, and half as long again for an index build. Every new p99 is above every old one. The
builds probably wait for their proofs and seals. Which fix costs the latency was not measured.
