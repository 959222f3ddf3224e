# Four faults of the Helm chart

They were found by reading the chart against Kubernetes' documentation. Only the first was reproduced, and that without Kubernetes.

| Fault | Fix | Not chosen |
|---|---|---|
| `helm upgrade` stopped the second proxy as soon as the first was ready at a new address, which the cluster's DNS and a Java client each cache for 30 s. With a cache of 60 s, 302 statements failed over 28 s. With a minute between the proxies none did | A `preStop` sleep of 60 s, within a grace period of 135 s | `minReadySeconds`, which has been ignored under the `Parallel` policy. The `sleep` action, which Kubernetes 1.27 lacks |
| A zone with no machine at the installation did not count, so two members of the directory could share a zone, and their volumes kept them there | `minDomains: 3` | Pinning each member to a zone, which needs a StatefulSet for each and so new names |
| A failed probe gave a hung process the pod's grace period, which is ten minutes for a member | 5 s for the liveness and start-up probes | |
| A spent CPU quota stops every thread until the next period, and `IdleCompiler` would spend it on the host's spare cores. This is inferred, and was not seen | No limit. `-XX:ActiveProcessorCount` takes the request | A higher limit, which threads would follow |

**Cost.** Every stop of a proxy's pod takes a minute longer. Pods are no longer of the class Guaranteed, so they get no cores of their own under a
static CPU policy, and a namespace whose quota demands CPU limits refuses them.

**Tests.** Four in `ChartTest`, on the rendered chart. `InstalledChartTest` runs its commands.

**Not checked.** Any of this on Kubernetes.
