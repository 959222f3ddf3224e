# Benching on crowded hosts

## The problem

A run on 48 machines, whose hosts withheld 19% of their time, had 169 benchings in eight minutes, with no fault injected. With benching off, traversals' p99 was 10% better and writes' mostly no worse.
Meanwhile the patience had grown to 0.6 to 1.3 s, so a node that really stopped would have held writes until it was suspected.

I expected to find healthy nodes that were benched by mistake. The logs said otherwise:

- When a node was benched, its host was withholding 41 to 62% of its time (the 10th and 90th percentiles), and its core loop stood still for a quarter of it. The median node's did for 1%.
- 95 benchings came within 15 s of that node's return, and 62 lasted under 1.5 s. Such spells last tens of seconds, but a node returned after half a second without cause.
- 84 were for a habit. Its bar was 1.9 s of lapses in 15 s, which is only two of those that the leader would wait out.
- Another 194 entries only changed the cause that is shown for a benched node, and each was a new image for every process. A cause now stands for 15 s.

The leader was replaced once, after 136 ms without an answer, on a host that was withholding 40 to 48%. I left that rule alone: from outside, such a leader and one that has stopped look the same for that long.

## A model

The simulator takes minutes for each minute of 48 nodes. So [a small model](crowded-hosts-model.patch) drives the real `Lapses` with stalls of Pareto lengths, whose share of each node's time follows what that node measured in each 3 s of the run.
Two settings gave about the run's counts: 198 and 168 benchings, 93 and 74 for a habit, and 104 and 84 relapses. It has no witnesses, no limit on the bench, and no cost of a benching. Each figure is the mean of five seeds.

| | Benchings | Seconds for which a node in sync was late |
|---|---|---|
| As it was | 198, 168 | 158, 121 |
| Only: a habit must be four times the patience | 155, 136 | 190, 132 |
| Only: the first hold is ten times the patience | 115, 98 | 126, 99 |
| Only: a silence has its own patience | 209, 182 | 156, 119 |
| Only: a benching costs four times as much, and patience may be 3 s | 154, 121 | 179, 133 |
| The first three, with a hold of eight times | 112, 102 | 145, 105 |
| The same, but the hold only for a node that has had other lapses | 124, 112 | 155, 115 |
| **And patience doubled beyond that for silences** | 78, 67 | 192, 139 |
| That without benching for silence | 64, 51 | 199, 143 |

A long hold for every node failed `BusyCoresTest`, rightly: one that had outlasted the patience once was out for 3 s. A higher price would also have slowed small, quiet clusters, [as it did before](wide-causes.md#why-healthy-nodes-were-benched).
Doubling only the part beyond the silences' patience changes nothing where lapses are single stalls.

**The price is about a fifth more waiting for late nodes,** and a lasting fault that is late but not silent now waits 1.2 to 1.3 s on such hosts, where it waited 0.8 to 0.9. The new rules have not run on many machines.

## Silence

A crowded host's lapse is a run of short stalls. So a complaint now says for how long one answer has been owed, and the leader learns a second patience from those (P10f).

| A node that stops is benched after, ms | By its lapse | By its silence |
|---|---|---|
| The model's patience | 790, 890 | 270, 320 |
| `simulate --noise 48`, four seeds, with this rule alone | 197, 326, 316, 187 | 197, 202, 167, 178 |
| Twelve real nodes on eight full cores, twice | 249, 231 allowed | 133, 245 |

The second real pause came just after an election, and a new leader inherits only the patience with lapses. In the four simulated seeds, two more healthy nodes were benched in the first seconds, before the leader had seen much.

**A silent node still holds writes for over 100 ms wherever healthy ones stand still for that long.** A limit of 100 ms would bench those too. Meeting both aims needs a benching that costs next to nothing, or writes that pass a silent copy.
Followers that are short of cores still give a silent leader 2 s (P10d).
