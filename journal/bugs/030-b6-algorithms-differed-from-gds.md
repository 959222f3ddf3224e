# Graph algorithms differed from GDS, and wrote to the wrong vertex

**Found by** the testers of answers and of applications, both models. The rules below were then read off GDS 2.13.9, on small graphs.

| Algorithm | Keystone did | GDS, and now Keystone |
|---|---|---|
| `wcc` | Dropped edges without a positive weight | Applies only a threshold above 0 |
| `nodeSimilarity` | Counted loops, summed parallel edges, and dropped weights that were not positive | Leaves loops out, takes one of parallel edges, and takes any weight |
| `pageRank` | Passed nothing along a negative or missing weight | Passes it on, so a missing weight gives NaN |

Which parallel edge GDS takes goes by its storage: two runs on one graph differed. Keystone takes the first. The other 19 calls that were compared agreed.

The mode `write` also reached a new vertex that had a deleted one's key, since it tested only that the key existed. A projection now keeps
each vertex's creation stamp, as batches do. `gds.util.asNode` tests it too, against the latest algorithm of its statement.

**Cost.** 12 bytes for each projected vertex. The first projection makes the stamp's name, so that new vertices with a key get one from then on.
By reading, a key that is freed and taken again between that first projection's snapshot and its call is not noticed.

**Tests.** Two cases of `known-answers.txt` failed without the fixes.
