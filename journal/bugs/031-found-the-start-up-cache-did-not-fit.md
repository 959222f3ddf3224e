# The start-up cache did not fit in a small container's heap

**How it showed.** `InstalledChartTest` failed in the whole suite, on 3ae1f362, at a load of about 130 on 32 cores. For five minutes the first user's proxy got no version.
The other pods' logs were deleted with the test's folder.

**What that says.** The leader answers no tick before the first placement, which needs all three members to have compared their logs, and all three nodes
to be alive. The test restarts nothing, so the early end of any one of six processes looks just like this. Killing one node gave the same lines.

It passed by itself, so we blamed the load, and guessed wrongly:

| Suspect | What reading showed |
|---|---|
| V8 | It applies only to a log with a cluster id, and a new cluster's has none |
| The cluster's settings | They are chosen after the first placement, and no tick waits for them |
| MinIO, or the bucket's first request | A node opens its store without the network, and registers whatever the bucket does |
| A name cached as missing | For one second, and each dial looks it up again |
| A node benched before it held anything | It would block the placement, but nodes time no peer until there is one |
| A port in use | No test listens on a wildcard address at the chart's ports. Another program on the machine may have |
| The kernel's killer of processes, or a full disk | It had killed none, and the run's log names no lack of space |
| `ActiveProcessorCount` | The test gave the JVM the same number before, from the limit |
| Votes that are always late | Not excluded. The election timeout starts at 150 ms and grows only as terms rise, and a pre-vote that times out raises none. Several good starts logged such a timeout. Every one would have had to be late for five minutes |

**Tried.** Three members and three nodes, with TLS and the chart's JVM options, were started six times on two cores beside two busy loops. Each formed in
16 to 21 s. That was on a later commit than the failure's, and without proxies.

**Cause.** It failed in the next whole run too. Those runs had a start-up cache, and the single ones had been built without. With 2 GiB, the JVM's first heap is hardly more
than a member's young generation of 32 MiB. The cache's objects must fit in the rest, or the JVM exits. [Without compact headers](031-a10-compact-headers.md) they take 6.7 MB, and
no longer did. So every member of the default chart died at its start. Release 0.3.1 had the same fault for `import` in 1 GiB, and for `status` and `user` in 512 MiB.

**Fix.** Every process has a least heap that leaves 32 MiB of old generation. `-Xms` would also have shrunk the first heap on large machines, and made a member's collections more
frequent. `SmallMachineTest` starts seven commands in 512 MiB, of which five failed by hand before.

**What else changed.** A failure of the test now shows, for each pod and for MinIO, whether it runs or its exit code, and the last 40 lines of its log. It also
shows each server's answer to `/ready`, since a healthy node logs nothing. The limits are the same. I saw that report by killing a node during the
installation, and did not provoke it from a test method.

**Also seen.** While a node is missing, the members are ready, and the other nodes say that they have yet to read the bucket's marker. Neither these answers nor
the logs say that the cluster waits for a node.
