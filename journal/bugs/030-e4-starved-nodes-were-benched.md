# A new leader benched healthy nodes on noisy hosts

**Found by** a developer (a model), when `NoisyRunTest`'s starved nodes were given more seeds than the one to which the rules had been tuned.

**How it showed.** Among 48 simulated nodes whose hosts starve them for half a second, up to five were benched in 10 s. Two are allowed.

**It was no regression.** Any change shifts a simulation's timing, and a seed's count with it: seed 1 gave 2 and then 5, and seed 3 gave 2, over 2
and then 0. By the differences between the seeds of two builds, a total of 24 varies by about 8. All three totals below lie within 10.

| Build | Benchings in seeds 1 to 24 | Seeds over the bound |
|---|---|---|
| 0.3.0 | 31 | 4 |
| After the first fixes | 41 | 6 |
| After more, before this one | 35 | 5 |
| With the first change below | 16 | 2 |
| With both | 8 | 0 |
| With both, on seeds 25 to 48, which had not been looked at | 8 | 0 |

**Causes.** The logs of the benchings and a trace of the lapses showed two.

1. P10c weighs the lapses that a leader remembers against one lasting fault, and remembers for two minutes. A leader of 15 s weighed an eighth of
   those lapses against the whole fault, and took it that none would be much longer. Their lengths have a long tail: in seed 1, 29 lapses of at most
   69 ms were followed by ones of 148, 220 and 403.
2. An election lost all that had been learnt. The same noise causes elections, and seed 4 had two in its 10 s. Each new leader allowed 25 ms.

**Fix (P10e).** A young leader of a noisy group allows for the longer lapses that the rest of its two minutes will bring. It assumes that one in n
of those lasts n times as long, and minimises the same cost as P10c, so no constant was added. It applies above 15 nodes, as P10c's slack does,
since a smaller cluster must get round a fault within 100 ms. A leader also tells the other members its patience, and its successor starts from that.

I first took the first cause for the whole. The second showed only when seed 4 still failed, with "25 allowed" in the middle of its run.

**Cost.** Among 48 noisy nodes, a really slow one delays writes for 120 ms in place of 25, or 290 in place of 150, in a leader's first 15 s. That
falls to nothing within two minutes.
An election no longer resets the patience. Quiet clusters are as before. Passing it on is a field of level 2, so it begins with `admin finalize`.

**Tests.** `StarvedNodesTest` on all four seeds, with its bound unchanged, `InheritedPatienceTest` and `JudgeTest`, with the variants P10e and P10e2.
It was not run on real processes.
