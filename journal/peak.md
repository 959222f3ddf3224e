# The peak of a wide cluster

With 18 storage machines, release 0.4.0 began to refuse at between 21,600 and 28,000 traversals a second, while its machines were 40% busy. In overload it served 49,000.
One machine has neither hosts that stall by themselves nor dear packets, so it cannot say why.

## The questions

The shape is 18 storage machines in three zones, 14 proxies and 3 members of 4 cores, 4 blob machines capped at 100 MiB/s each, and 6 generators of 8 cores, with `--size=60`.

1. Which rule refuses, on which node, and after what? Is it the guessed loop of benching, cold copies and a full bucket?
2. What do the changes gain, in turns with 0.4.0 on one cluster: the highest rate with no refusal for 60 s, 28,000 through faults, and an overload?
