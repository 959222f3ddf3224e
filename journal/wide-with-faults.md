# 96 machines, with the archive on and machines failing

Since [the last run on 96 machines](wide-after-fixes.md), the archive is on, [benching waits longer](wide-causes.md), one proxy builds the filter of outliers
for all, and index builds and the window are cheaper. Only many machines have the noise and the packets that these were meant for.

## The questions

1. At which rate does `churn` hold 50 ms for a minute, and what is its p99 at 38,400 a second?
2. Are the bursts of benchings gone?
3. Does the first load on a new cluster still meet refusals?
4. What do clients see when a node or the leader is paused, or loses power, and when two nodes stall at once?
