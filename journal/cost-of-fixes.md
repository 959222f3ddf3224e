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
the peak, of cold data or of overload, where [single runs suggest a loss](bugs/e5-benching-in-turn.md). Nothing was tuned.
