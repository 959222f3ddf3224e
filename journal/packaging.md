# A chart that is tested without Kubernetes

No container engine runs where Keystone is built, so the risk was a chart that renders and does not work. `InstalledChartTest` therefore starts what it
renders. Each pod gets a loopback address, a hosts file stands for DNS, and the JVM is told the pod's limits by flags.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a node learn its zone? | Read its machine's label through the API; one StatefulSet for each zone | One for each zone. It needs no rights, and a volume is bound to a zone anyway |
| How are nodes upgraded? | Kubernetes' rolling update; `OnDelete` | `OnDelete`. Three sets would roll at once, and stop all copies of some partitions. One pod at a time would take 17 hours for 1,000 |
| Proxies | A Deployment, advertising addresses; a StatefulSet | A StatefulSet. Drivers check each routed name against the certificate, and a wildcard covers no address |
| Certificates | Helm's `genCA`; a Secret from `keystone certificates` | The Secret. Helm would make new ones at each render |
| The first user | A step by hand; a hook | A hook that runs the manual's own steps, so no new way in exists |
| Checking fields | `kubeconform`; fabric8's generated model | The model, since the other fetches its schemas. It checks names and types, but not values |

## The bucket's addresses

Keystone's own client tries each address within one request, and gives a silent one a third of the request's time. The SDK, which lists and starts
multipart uploads, has no setting for a resolver. Its channels get a handler that replaces the address as they connect, and the caller's retry then takes
the next. My first version set up TLS and the check of the peer's account after connecting. That could miss the channel's first event, so both are
still installed before.

A weaker checksum was not made the default. MD5 is what every store takes, but it runs on the client's loop, where CRC32 has its own instruction. That cost was not measured.

## Seen on the way

With a load average of 100 on 20 cores, a cold proxy refused a lone client's first sign-in as "too many clients". That message is given whenever the hash
takes over 20 s. It was not traced further.
