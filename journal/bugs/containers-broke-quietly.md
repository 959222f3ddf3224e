# What would have broken in a container

These were found by reading the code against other systems' documentation. No container engine was run, and nothing ran on Arm.

| What happened | Cause | Fix |
|---|---|---|
| Under `--tls`, no probe of Kubernetes could pass | The monitoring port demanded a client certificate, and a probe has none | The port only asks for one. Without it a client gets the status code of `/health` and `/ready`, but not the reason, which can name addresses and jobs. `/metrics` answers 403 |
| A process that came back at a new address was not reached for 29 s | The JVM keeps an address for 30 s, and a failed lookup for 10 s | Both are one second. With none, each peer that is down would cost fifty lookups a second |
| On Arm, or with no writable temporary folder, Netty used NIO without a word, and a dead connection could hang for 15 minutes | Only the x86 library was shipped, inside a jar, from which Netty unpacks it at each start | The build unpacks both, and the launcher puts them on the library path. A fall-back on Linux is logged with its cause |
| `::1:7687` reached drivers without brackets | `Address` kept the host as it was typed | It adds them when it is made, so addresses that were stored either way are equal |

A second port for probes, without TLS, would have been one more flag that must be right before a pod can live.

The first test of the temporary folder named one that could not be created, and failed with the fix in place: Netty refuses that setting
before it looks at the library path. It now names a plain file. With that, and without the library path, the process falls back to NIO.
