# One lease on the bucket, and what its checks cost

## The problem

[The claim](bucket-claim.md) had grown a guard for each bug, and nodes and commands each ran them in their own way. Every node read every endpoint about every two
seconds, with up to nine requests each time. On 96 machines with 12 endpoints that made 3,400 to 6,200 GETs a second, against 190 to 350 for data. And
[a throttled bucket never recovered](bugs/throttled-bucket-stayed-throttled.md).

Earlier entries use the old words. A proof is now a lease, a claim the owner record, a tenure an owner epoch, a deed a takeover record, a stamp a renewal record, a
steward a lease renewer, and a seal an upload barrier. Stored names are unchanged.

## What the periodic reading was for

It did four jobs, and only one of them needs every node to read by the clock.

| Job | Now |
|---|---|
| Stop within 10 s of a takeover | A takeover marks every endpoint, so a node reads one, each in turn |
| Change nothing at an endpoint that has another bucket | The change waits for a read of that endpoint's marker, unless one is under a second old. It was up to 10 s old before |
| Refuse a recent copy, which has a good marker | No manifest is logged there in any case (B8). The renewer inspects every endpoint each 10 s, before it rewrites the markers |
| Stop on all endpoints when one is wrong | Whoever finds it says so in its heartbeat, and all others inspect that endpoint. It is only a hint, so one node's wrong flags stop nobody else |

Nodes together make about five renewals a second, but each makes one at least every 8 s, and leaves an endpoint alone for a second for each request that it has made there.

## What was considered

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| The directory grants leases, on the word of a few readers | The fewest requests. But a node whose own route leads to another bucket would delete there, and nobody would know which nodes can flush (P16) |
| A full inspection before each change, and no hints | About five reads for each upload and delete, and a fault on one endpoint would not stop changes on the others |
| Read all endpoints when one fails, to see whether most answer | With 36 endpoints and 1% of requests failing, each failure causes about one more |
| The renewer trusts its own last write, and does not read the markers before it raises the serial | If that write had gone to another bucket, the real one would fall two serials behind, and be refused for good |
| Leave the barrier out of renewals in a large cluster | It saves about 14 of 50 reads a second on 96 nodes, for one more rule |

## Requests

96 real storage nodes and a real directory on the simulated clock, with 192 partitions, the usual times and 3.5 uploads a second. These are GETs a second, other than for data.

| Endpoints | State | Before | After |
|---|---|---|---|
| 12 | Flushing | 3,132 | 75 |
| 12 | Idle | 1,794 | 50 |
| 36 | Flushing | 7,981 | 87 |
| 36 | Idle | 5,421 | 59 |

The first row is close to what the 96 machines showed. The run was not repeated on them. By arithmetic, 41 of the idle reads are renewals, so 1,000 nodes would make about
430 a second on the marker's prefix. Each job adds about seven reads. The audit's share fell only from 6.4 to 3.2, since these nodes had two or three objects each. With
600 each it would fall from 960 to 16. PUTs of markers and barriers fell from 9.1 to 5.9 a second with 12 endpoints, as one renewer now writes where up to three did.

## Throttling

Six real nodes with `--memory 32m`, four writers, and a mock that caps GETs on the marker's prefix. Each cell has the requests a second for that prefix, and the writes that
succeeded in 40 s. Each column is one run, on a busy machine. The rows ran in this order.

| Cap a second | Before | Lease, first backoff | Lease, final backoff |
|---|---|---|---|
| None (30 s) | 59, 862 | 39, 757 | 46, 724 |
| 55 | 221, 966 | 31, 1,085 | 34, 1,130 |
| 10 | 140, none, and 8 failed | 110, 842 | 47, 1,049 |
| 10, from 10 s after the clients had stopped | 136 | 31 | 5 |
| None, but half of them refused at random | 139, 1,132 | 66, 1,418 | 53, 1,258 |

So the lease alone brings the demand under the cap of 55, and the backoff matters below that. The first backoff had one pause for each endpoint, which any success ended. Reads of data kept
succeeding, so it hardly grew, and each waiting job polled the same barrier. The final one keeps the two prefixes apart, lets reads that wait for a pause share a request, and only
quarters the pause on a success. Those three were not measured one by one. Halving was not tried: with half of all answers refused at random, the pause would drift to its limit.

## Wrong guesses

- The renewer made 94 requests a minute where the others made 52. Paying for an inspection with later rests brought that to 79. The rest was a second round, which
  began before the directory had answered the first, and caused a second inspection. It now waits for the answer, and stays within 60.
- `SilentEndpoints` was not counted among the checks, but it probed every endpoint twice a second whenever any upload took over 500 ms. It now probes that upload's
  endpoint once a second, and the others only if that one fails.
- Timing a node's unusability from its last good reading would not do. Readings are up to 8 s apart, so in an outage for all, some nodes would be unusable while others
  still looked usable, and leads would move. It counts from the first attempt that failed.

## What it costs

- An upload or a delete may wait one more round trip.
- A node in a large cluster may notice an outage 8 s later, and one silent endpoint of many is first seen by the renewer, within 10 s.
- A recent copy on an idle endpoint is found within 10 s, where it took under 3 s. Until then nodes may upload there in vain, or delete garbage.
- A lost object that nothing reads is reported within an hour, where it took a minute.

A flush still uploads its barrier after its data, so the known issue about uploads of over 10 s stays.

A command's confirmation now takes a new barrier if its first has been swept. By reading, an import whose objects took over 30 s to read back could fail on that before.

## The backoff made a short outage longer

`FullRoomTest` failed once pacing had shifted its timing: 440 writers still waited three seconds after an outage of four. A reading that had
failed was repeated after up to 2.5 s, and no flush starts before one passes. Such a reading costs a single request, so its pause now ends at
about 1.2 s. These are ten seeds of that test, with the bound tried for every repeated reading:

| Longest pause | The first writes resume after, s | The backlog is gone after, s | Seeds past the test's 3 s |
|---|---|---|---|
| 2.5 s | 0.6 to 1.9 | 2.1 to 3.8 | 5 |
| 1.2 s | 0.6 to 1.1 | 2.1 to 3.5 | 2 |

So the test's own seed passes, but the system does not keep its limit on every seed, and nor did 22c4b910. What is left is the rate at which
flushes make room for a backlog, which was not looked into.

## Each check's requests, as built

| Check | Requests |
|---|---|
| Renewing a lease | Three reads every 7 s for each node, whatever the number of endpoints. Nodes of a cluster of under 40 renew more often, but make under one request a second to each endpoint |
| Rewriting the markers | Four to ten reads, two uploads and a delete on each endpoint every 10 s, for the whole cluster |
| Telling nodes what each endpoint must hold | None. Heartbeats have what has changed, and each answer tells of one endpoint, or of a fiftieth of them if that is more |
| Confirming a flush or a merge | About seven reads and one small upload, or fewer when jobs end together |
| Confirming an index build's files | One read each. The rest is shared by those that a node uploads in a second, which go to one endpoint |
| The audit, which reports missing objects | One read of each object an hour, or more often on a node with under 120. A round takes a minute after a start, a `take-bucket` or a fault of the bucket. A node reads at most ten objects a second, so those rounds take longer if its primaries have over 36,000 and 600 objects |
