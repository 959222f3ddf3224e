# The timed trial left out the lossy node

**Found by** a review of the tests that were loosened after a failure (a model).

`TrialTest` bounds the worst second's p99 at 100 ms beside each kind of slow node. It left `LOSSY` out because 5 of 144 seeds missed that
bound. That also dropped the checks that have nothing to do with speed: no write fails, and exactly the acknowledged edges exist afterwards.

The 144 seeds were run again at a6e6d399, with the test's own plan.

| Of 144 seeds | |
|---|---|
| With a failed write, or a wrong count of edges | 0 |
| With a second over 100 ms | 2: 135 and 142 ms |
| With a second node benched for a moment | 7 |

So the row is a missed speed target and nothing else. [Its cause is known](../benching.md#what-is-open), and was left alone.

**Test.** `TrialTest.noWriteFailsBesideALossyNode` runs six seeds. Its bounds are those of the design, so that they hold whichever seeds a
change of the code happens to make unlucky: 250 ms, for one resend after 200 ms, and one node in eight. A first draft demanded that only
the lossy node be benched. The six seeds passed that, and the sweep showed it to be luck.
