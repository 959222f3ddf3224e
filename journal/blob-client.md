# The S3 client

## The problem

The plan was the AWS SDK for everything, so that a real bucket needs only settings. But a cold
traversal makes over a hundred GETs, and a whole warm one has a budget of about 250 µs. And every
import and every storage node starts with a cold JVM.

The first sign came from import: 1.8 s of a 3.5 s run went on uploading 1,024 segments of a few KB.

## The two clients

The second client is about 350 lines on Netty: a pool of connections, a signer, and three requests.
It runs on the scheduler's own thread. The SDK is kept runnable as `keystone bench blob-client
--sdk`, and the figures are [below](#measurements-of-release-010).

We had guessed that the SDK would cost about 300 µs for a GET. Once fully compiled it costs 62, four
times ours and less bad than feared. What decides it is how long that takes: the SDK's first 10,000
GETs cost 7.5 s of CPU against 0.9 s, and a node makes its first GETs just after a restart, when it
can least afford them.

Listings and multipart uploads stay with the SDK. They are rare, and they involve XML and paging,
which is where a library earns its place. It is loaded on first use, on another thread.

## What owning a client costs

The signature has to be right for servers that we do not run, so the contract tests also run against
MinIO, which checks it. Bodies are not hashed into the signature, since that would hold up the
thread; a signed CRC32 lets the server refuse a damaged upload instead. Its `https` path has not been run.

## Temporary credentials, and S3's rarer answers

Two clients had meant two retry policies, and neither matched S3's documentation. The SDK's retries are now off, and one table judges both clients' failures. Reading the
code for the reported cases found a worse relative: our own client took any 200 to a PUT for success, whatever its body said, and a node cuts its log on that word.

A 307 could have been followed inside each client. But the SDK has no hook for that between attempts, so the redirect is remembered for the endpoint, and the retry goes
there. That also saves a round trip on each later GET. Treating it as a plain retry of the old address was rejected: S3 sends it for up to a day.

The SDK's default chain of providers was rejected too. On a machine with no credentials it ends by calling a metadata address, and a mistyped variable silently selects another
identity. Each provider must be named, and the token service's client is given its region, which it would otherwise ask the metadata service for. Providers block, so
they are asked on another thread, and a GET reads the last answer from a field.

Names now begin with the partition's low hex digits. A hash of the whole name would spread better, but sweeps list a partition's folder, and would then need 256 listings.
Imports get one digit for the same reason: every session that ends costs each node a listing for each prefix. None of this was measured against S3, only reasoned from its documentation.

One way to the metadata service was left. For a profile that names a role and no region, the SDK builds its own client of the token service, and asks its default chain
for a region. The process now sets the SDK's region first, unless the user has.

## What the client does with each answer

A read returns exactly the bytes asked for, or fails as missing, truncated, throttled, timed out, unavailable or rejected. A wrong secret or
bucket is "rejected", never "missing". Each PUT and each part of an upload carries a CRC32.

| The store answers | The client |
|---|---|
| 5xx, 429, 408, 409 `OperationAborted`, or a write's 200 with an error inside | Tries again |
| `ExpiredToken` | Gets new keys, and tries again |
| 307 | Sends that endpoint's requests there for a minute, unless that would leave TLS |
| 301 | Fails. Name the bucket's own region and endpoint |

S3 limits the request rate for each key prefix. Object names therefore begin with digits of the partition, which spreads flushes and merges
over 256 prefixes, and imports over 16. Objects from release 0.1.0 keep their names until a merge replaces them.

## The local service

An object is synced to disk before its PUT is answered, and is never seen in part. The service speaks path-style S3: PutObject (plain or
`aws-chunked`, with CRC32 checked), GetObject with a range, HeadObject, DeleteObject, ListObjectsV2 and multipart uploads. Every bucket
exists. Other writes, such as copies and conditional PUTs, get `501 NotImplemented`.

With `--credentials` it requires a Signature Version 4 from the last 15 minutes. The signature does not cover the body, so beyond loopback
the service still needs TLS. Its injected latency is log-normal, and transfers share its bandwidth in slices of 64 KiB.

## Measurements of release 0.1.0

| Client CPU for each | Ours | The SDK |
|---|---|---|
| Start-up and the first PUT | 250 ms | 820 ms |
| The first 1,024 PUTs of 256 KiB | 0.67 ms | 3.0 ms |
| The first 10,000 GETs of 8 KiB | 87 µs | 749 µs |
| A GET after 210,000 others | 16 µs | 62 µs |

These are from `keystone bench blob-client --endpoint URL [--sdk]`, with 32 requests in flight, on
four AMD EPYC cores of a virtual machine. They count the whole process, compiling included.

## Timeouts and retries, as built

An upload is sent again once it has neither moved nor been answered for 30 s. If the store answers other requests meanwhile, a node gives the next
attempt twice as long. A process whose clock the store refuses signs by the store's time from then on.

`import`, `backup`, `restore`, `admin rebuild` and `admin take-bucket` keep fewer uploads in flight on a slow link. They wait for an endpoint
that is slow, and fail once one that they need has answered nothing for 30 s, not even the small read that they then send every second.
Errors that may pass, such as 502 and 503, are borne for as long. They also fail once an endpoint that answers reads has taken no upload for
30 s, not even the one byte that they then send every 5 s, as a multipart upload named `probe` that they abort.

If one request keeps failing while others are answered, a command tries it for 30 s more, and at least once after a timeout. That attempt at an
upload waits for as long as its bytes would take at 16 kB/s, which is nine minutes for the largest part.
