# Why two billion vertices are ten times slower

With 2 billion vertices in 16,384 partitions, 96 machines gave a p99 of 0.6 s or more at any rate, and replaced their leader every 20 s
([the runs](two-billion.md)). The same machines with 1,536 partitions gave 82 ms. One machine cannot hold the graph, and six local nodes with
as many partitions each showed a tick of only 2.7 ms, so the cause needs many machines.

## The questions

The shape is half of that test: 48 storage machines, 24 proxies and 3 members of 4 cores, 42 blob endpoints, a billion vertices and 16,384 partitions.

1. Does release 0.3.1 show the slowness in this shape, and in which stages of a request?
2. Which of these causes it: elections, index builds, proofs of the bucket, benching or moves? Each is turned off in turn, in one cluster.
3. Where does the time of the leader's loop and of a node's core loop go?
