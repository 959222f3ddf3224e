# An import cannot read the bucket's marker while another fills the link

**Found by** running again the script for imports that take turns, at 31e400b5. **Open.**

With the bucket capped at 1 MB/s, a second import failed after 45 s with "cannot read the bucket's marker", while the first uploaded for 66 s.
Nothing was loaded, and it said so. It should have waited its turn. This was one run, on shared cores. The likely cause is that the reading
queues behind the other's uploads for longer than its retries last. Whether a recent change brought that about was not examined.

**Test.** None yet.
