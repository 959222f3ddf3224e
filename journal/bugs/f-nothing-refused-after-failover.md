# "Nothing refused" after a failover had become "slow or refused"

**Found by** a review of the claims that were weakened without a fix (a model).

The page on tiers once said that a pause or a death of one of three nodes, with memory for 15%, refused nothing at 4,000 traversals a second. A rewrite of the
page (b6abef9d) dropped that, and kept only a neighbouring warning. It records no failed run.

The measurement was repeated, with the servers on six cores of a shared machine and the load on two others.

```sh
./keystone bench recent --memory-percent 15 --size 1 --rate 4000 --warmup 30 --seconds 60 --timeline --server-cores 0-5 --load-cores 6-7 \
  --at 5:pause:storage-0 --at 5.1:resume:storage-0 --at 15:pause:storage-1 --at 15.3:resume:storage-1 \
  --at 25:pause:storage-2 --at 28:resume:storage-2 --at 45:kill:storage-0
```

| Run | Refused or wrong, of 422,000 | Traversals' p99 in the second of each pause, and of the kill, in ms |
|---|---|---|
| 1 | 0 | 96, 66, 55; 60 |
| 2 | 0 | 15, 15, 34; 55 |
| 3 | 0 | 29, 17, 23; 105 |
| With `--no-disk-cache` | 0 | 307, 229, 397; 590 |

The first and last runs refused 254 and 104 requests in the first 10 s of their warm-up, before any fault, while [the processes were new](found-healed-cluster-refuses.md#answers-after-over-5-s-open).

**Fix.** The claim holds, and is back on the page. No code changed for it, so it has no new test. It cannot hold at every rate: two nodes serve less than three, and
a load that only three can carry is then an overload.
