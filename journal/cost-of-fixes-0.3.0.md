# What the fixes of release 0.3.0's bugs cost

```sh
KEYSTONE_JAVA_OPTIONS=-Xmx16g ./keystone bench churn --keystone BUILD/keystone --size 4 --nodes 4 --up=--disk-cache=4g \
  --server-cores 0-7 --load-cores 8-11 --warmup 25 --seconds 60 --rate 13000 --seed 90417
```

The benchmark of 74554d49 drove both builds, once each, on a 32-core Intel Xeon virtual machine. The test suite shared the machine with all of the
new build's run, and with only the first half of the old one's. Both held the rate, with no error and no wrong answer in 982,547.

| | 74554d49 | c130d3c9 |
|---|---|---|
| CPU for a traversal, µs | 274 | 281 |
| Traversals' p99, ms | 17.3 | 19.1 |
| Writes' p99, ms | 24.4 | 28.9 |
| Index builds completed, and the longest | 13, 9.8 s | 13, 8.5 s |

So the fixes stall no index build in this shape. One unequal pair cannot give their cost. That needs three runs each on a quiet machine, and the
shapes with 12 nodes and with large partitions, which have not been run.
