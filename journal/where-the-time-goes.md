# Where the time goes at full size

With 18 storage machines, refusals began while the machines were 40% busy. The guess is a loop: a late node is benched, its reads go to cold copies, and those ask a bucket that moves and
builds have filled. Nobody has offered 96 machines more than 38,400 traversals a second. One machine can neither hold this graph nor show hosts that stall by themselves.

## The questions

The shape is [that of two billion vertices](two-billion.md#the-same-test-with-todays-code), on release 0.4.0, unchanged.

1. How far are a start, the load, an index build, a round of moves and single requests from the hardware's limit? How long is each one's tail, and why are the last machines last?
2. Does `churn` hold 50 ms at 38,400 a second? At which rate does it first refuse, and what is full then?
3. Do the refusals follow benchings and cold reads? Do they remain at the same rate without moves and builds?
4. Do all of the audit's lookups agree with its scan?
