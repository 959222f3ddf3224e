# The cost of TLS

The target was under 15% of `fraud`'s throughput, with TLS both for clients and between processes. An
earlier run, of the second alone at 4,700 traversals a second, had shown 19% more processor time. All
figures here were measured with `bench fraud --tls` at size 1, with the servers on 6 cores of an 8-core VM.

## Where it goes

At 18,000 a second, TLS was 15% of the proxy's samples and 9% of a storage node's. The cipher's own loops
were about 2% in each. The rest is spent for each record, however small: setting up the cipher, checking
arguments, and taking and copying buffers. So the cost falls as load rises and records fill, and a faster
cipher can gain little. A Bolt request and its answer are already one record each.

## What was tried

| Option | µs of processor time a traversal | Against |
|---|---|---|
| BoringSSL, through Netty's binding | 417 at 11,000 a second; 300 at 14,000 | The JDK's engine: 372; 294. No TLS: 305; 277 |
| AES-128, and heap buffers for the JDK's engine | 269, 250, 241 at 20,000 | 297, 245, 247 in alternating runs |
| Fewer, larger records: every loop keeps to 3,300 writes a second, as those with many peers do | 248, 238, 242 at 20,000 | 249, 253, 248 in alternating runs |

I expected BoringSSL to win. It did not, and I suppose that its calls through JNI cost what its faster code
saves on records this small. The first column's pair at 11,000 was taken while the compilers were still busy,
and overstates every cost. The second option is within the noise. The third saves about 3%, and holds each
message for up to 4 ms, so it was left to the wide clusters that need it. The alternating runs shared the
machine with the other cluster's flushes, which is why they scatter.

So nothing changed, and the JDK's engine stays, with no native library. To try BoringSSL again, build with
`mvn -Pboringssl package`: Netty prefers it when it is there. The other two were edits of a line or two, and
are not kept.

## How sure the result is

| | No TLS | TLS | Cost |
|---|---|---|---|
| µs a traversal at 18,000 a second, four pairs | 233, 242, 251, 238 | 246, 266, 276, 260 | 6 to 10% |
| Peak in 12 s runs, first pair | 30,000 | 24,500 | 18% |
| Peak in 12 s runs, two later pairs | 22,400, 24,000 | 22,400, 22,400 | 0 and 7% |

Processor time is well inside the target. The peak is inside it in two pairs of three, but the search moves
in steps of 7%, one stall ends it, and the plain peak itself varied by a quarter on the same machine. TLS also
takes longer to warm up: in the minute after a 75 s warm-up, the runs at 18,000 missed 50 ms three times of three, and without TLS never.

## Measurements of release 0.1.0

`keystone bench fraud --tls` turns on TLS both for clients and between processes, with the JDK's own engine. At size 1, with all servers on
6 cores of an AMD EPYC virtual machine:

| | No TLS | TLS |
|---|---|---|
| Processor time a traversal, at 18,000 a second (four pairs of runs) | 233-251 µs | 246-276 µs, or 6-10% more |
| Peak, in 12 s runs (three pairs) | 22,400, 24,000, 30,000 | 22,400, 22,400, 24,500 |

A cluster with TLS also needs a minute or two longer under load before its latency settles.
