# An independent check after pacing

Since 22c4b910, the directory's decisions and log positions, the bucket's lease, segments, the path of short reads, the pace of every loop
and the format levels had all changed. A model that had written none of it read the changes, and then tried to break them on real processes.
The findings and verdicts here are that model's.

**No run lost an acknowledged write, gave a wrong answer, crashed or failed to recover**, apart from one recovery that the check's own
script prevented (below). Most runs shared 32 cores with other work, at a load average of 60 to 120, so they say little about speed.

## What was found

- `admin take-bucket` gives up within seconds when one endpoint answers seven requests in ten with a 503. It exits with 1 and names the
  cause, and running it again succeeds. This happened in all three tries, and in both tries on 22c4b910. The nodes themselves rode out the
  same throttling.
- If a node dies outside a zone that is in maintenance and down, repair can put two copies of a partition in one of the other zones.
  `admin maintain` then refuses that zone, as V7 says, until the balancer has spread them again.
- The broken variant I2a is caught by the first assertion of `FailingBackfillTest`, that the failure is reported. So no variant shows that
  the test's last assertion, that merges go on, can fail.

Reading `RecentDecisions`, `KnownDecisions`, `LogNotes`, `BucketLease`, `EndpointCheck`, `ColumnCopier`, `IndexPass` and `ManifestEdit`
showed no hole. The split of the transaction core was not read, only run.

## Runs written for this check

| Run | At | Result |
|---|---|---|
| Three mock S3 endpoints under writes. One is by turns empty, an old copy, another's, flapping, silent or throttling, with `take-bucket` and kills between. Then all is restarted without caches, and compared with a ledger | a33230ce, 11f2db04 | All of 4,680 and 3,705 acknowledged writes were there, with both halves of each edge |
| 14 indexes on 280,000 vertices and 1.4 million edges in two partitions, dropped and built beside updates, deletes, a new time property, expiry and kills. Then an erasure, a rebuild and a restart. Lookups are compared with a model, and with a scan in the same transaction | a33230ce | 101 comparisons agreed |
| The same over segments that 22c4b910, 4bd5710 and 271d43c0 had imported | c5b42ac3, a33230ce, 542e5464 | 102, 96 and 97 agreed |
| Lists of 0 to 70,000 edges and values of up to 600 KB, whose first chunk comes from the core loop: counts, filters, orders, limits and pages against a model, as written, changed, flushed and cold | a33230ce, 11f2db04 | 408 comparisons agreed at the first, and the second passed too |
| `admin maintain` on six nodes in three zones under writes: bad arguments, a zone killed, the directory restarted, a further node killed, an emptied folder, and every node restarted | a33230ce | All of 1,656 acknowledged writes were there. The script failed, since it had not expected the refusal above |

The segments were large enough to get column copies, but nothing outside a node shows whether a build has read them.

Three more runs failed by the scripts' own faults:

- The first run of the endpoints, at c5b42ac3, kept whichever of a bucket and its old copy had the higher upload barrier. That was a wrong
  guess: a barrier is uploaded while its predecessor is being looked for, so a copy can hold one that was never logged. The nodes rightly
  refused that copy, named the barrier that it lacked, and stayed so. The script now goes by what `status` says is lacking.
- The first run of the indexes imported text keys and then updated integer ones, so its model changed and the graph did not.
- The first run of `admin maintain` used the ports of a cluster that was still running. One of its nodes joined that cluster, the one
  upgraded from 22c4b910, around its last comparison.

## The existing checks

The outside checker records what clients send and are told, and tests the record against each promise. Each scenario had 90 s of faults and
a fresh seed. All held. They ran at 542e5464, and the last at 11f2db04.

| Scenario | Seed | Requests that succeeded | Network cuts |
|---|---|---|---|
| Failovers, with old and empty disks | 119231 | 17,241 | No |
| Stuck decisions: killed and paused proxies and nodes, with elections | 189273 | 35,471 | No |
| Power loss | 990282 | 18,325 | No |
| Indexes against scans | 180295 | 57,287 | No |
| Cold data, with faults of the blob store | 343510 | 46,968 | No |
| Stuttering processes, with many clients | 191237 | 92,156 | No |
| Flickering links, with many clients | 490984 | 46,655 | Yes |
| Proxies left with an old leader or a removed replica | 453889 | 36,268 | Yes |
| Two cuts at once | 436030 | 73,393 | Yes |
| Three nodes, with no spare | 412101 | 21,369 | Yes |

The machine had no `nft` at first. So the first six ran without their cuts, and a first try of the flickering links and of two
reproductions ended in their set-up.

| Check | At | Result |
|---|---|---|
| `verify --cold --copies --imports --seconds 120`, seed 1 | 542e5464 | 28 passed, 0 failed |
| The same, seed 435766 | 11f2db04 | 28 passed, 0 failed |
| `verify --planned --seconds 120`, seed 1 | 542e5464 | 27 passed, 0 failed |
| 41 reproductions of fixed bugs: 22 of replication, 6 of transactions, and 13 of the bucket, the store and old folders | 542e5464 | None showed its bug |

Two reproductions were altered. The one of a follower that is never fed again ran 8 rounds instead of 20. The one of batches in doubt was
given the error's new wording, and accepts one more batch only if the error says that the next is in doubt.

Not run: a rolling upgrade between two format levels, TLS, five members, outages of over 30 s, and anything wide.

## A second reading of changed tests

| Test | Verdict |
|---|---|
| Variant B2, now caught by `BucketTest` | As strict. It is caught, and on 22c4b910 it survives 60 seeds too |
| `BucketRequestsTest` for `ThrottledProofTest` | Stricter: the same bound, and markers are throttled too |
| `CommandLeaseTest` for `BucketProofTest` and `CommandSealerTest` | Stricter: all six cases with their limits, and three more |
| `CutFromBucketTest` for the reproduction of a node cut from the bucket | As strict, but only simulated. It also asserts that the room fills, and writes slow down, before the lead moves |
| `AdministrativeCallTest` for the reproduction of replayed calls | As strict |
| `BatchInDoubtTest` for the reproduction of a low count of batches | As strict, for one batch and another fault |
| `FailingBackfillTest`, with padded rows | The same assertions. See I2a above |
| Variant T7g, moved | Caught. The validation before a second statement, its former place, now has no variant of its own |
| `MutualTlsTest`, `ScraperCertificateTest` | As strict for `/metrics`. They would not notice if a foreign certificate were answered with 403 instead of a hang-up |
| `ActiveLoopsTest` | **Looser**, with the policy: a surge takes four reviews, not three, and one loop keeps a load of 0.65, not 0.7 |
| `FlowControlTest` | **Looser** for a busy sender, whose messages may be held for 7 ms, not 4. Tighter for a quiet sender and beside a silent peer. Timers of 4 ms or more may now be late by a period |

The last two test policies, not faults. The commits that brought pacing and the shared connection changed no fault test's limits.
