# The final check of release 0.3.1

All runs were on 2186224c, the last commit that changes a server. One later commit changes how `import` doubts a header. Each ran once unless a second
run is named. They shared one machine of 32 cores, which was fully busy throughout. **No run lost a write or gave a wrong row, but the check does not hold:**
answers were late after restarts, and one error named no duplicates. Both are [known issues](../../docs/known-issues.md).

## The outside checker of the promises

All 46 scenarios ran with seed 310554, default times and the default compiler, on four cores each. They made 872,911 requests through 697 faults.
The checker's summary has 113 promises as held, 2 as violated and 276 as not checked.

| Failed | In | What it was |
|---|---|---|
| AVL1, in 77 of 283,021 checks | `access`, `ledger-crash`, `power`, `teams`, `unique`, `unique-hard` | The 18 that were printed took 5 to 9 s, and one 16 s as it ran into the next fault. They came 10 to 18 s after healing, mostly from a restart of many processes, on cores that were 84 to 100% busy |
| UNQ2, in 1 of 176 | `unique` | A `CREATE CONSTRAINT` that joined a background build [named no duplicates](030-found-a-repeat-named-no-duplicates.md). Its repeat named two |
| Could not finish | `rot` | The checker opened a cache file that the node had just evicted. With such files skipped, the same seed held |

The checker of `ledger` was changed to follow [K13](../../docs/protocol/history.md), by the fourth tester of the promises and in one line by the developer of that rule's last change.
The last tester read it, and found it as strict.

## `verify`, on four cores

| Run | Result |
|---|---|
| `--cold --copies --imports --feed --rate 400 --seconds 240` | Passed |
| `--planned` | Passed |
| `--seed 9103 --feed --copies --teams 3 --rate 400 --seconds 240` | Passed |
| `--seed 9101 --cold --copies --imports --rate 400 --seconds 240` | **Failed** `AVAILABLE` in 2 of 5,569. They took 5.7 and 6.6 s, some 25 s after all processes had restarted |
| 0.3.0's `--planned --feed --upgrade-to`: forward, back, forward, finalize | **Failed** `SEAMLESS` in 1 of 120,988, with an `Outdated` that had no rival. By the times, every process then ran 0.3.0 again, which has [that bug](030-found-a-flush-failed-a-replay.md). The cause was not traced further |

## Reproductions

Of 278 scripts, 268 exited with 0 at once, eight at a time on twelve cores beside the simulator.

| The others | What happened |
|---|---|
| The five outdated ones of E5 | Their set-up expects behaviour that has changed |
| `nodes-stand-still-once-a-minute`, `elections-put-off-a-zones-repair` | Nodes were suspected with no fault. Both scripts say that they need free cores, and passed in a second run on four of their own |
| `last-proxy-does-not-wait` | One write of 1,221 failed after a proxy had waited 25 s for its restarting peer. It passed in a second run on four cores of its own |
| `power-loss` | Four rounds lost nothing, and in the fifth a member's port was still in use. It passed in a second run on four cores of its own |
| `idle-connections-flood-log` | Not run, since `prlimit` is refused here |

The first failures of the last two that ran again were not traced. They fit the known issues about slow starts and slow ends on full cores.

The 12 answers of Neo4j that testers recorded match, and so do the 28 older Cypher cases.

## The rest

- Seeds 1 to 4,000 of the simulator passed.
- The release archive ran the demo outside a checkout, and checked 21,869 answers. The test suite opens the stored clusters of all four earlier releases.
  A tester also had three of those builds write clusters, backups and exports, and opened them whole with 65460e9b.
- [The cost of the fixes](../cost-of-fixes-0.3.0.md) has `churn` in its three shapes.
- The test suite passed on 77cd647a in a fresh clone. One test case was added later, and its class was run alone.
