# Metrics, logs and the status page

## Metrics are pulled through the loops

Every role is a state machine on one thread, with plain counters. The usual library, Micrometer, wants to own its counters and timers, which
would put an atomic add on paths where we count microseconds, and a registry into code that the simulator runs a thousand times in one JVM.
Its function-backed meters avoid the add, but read other threads' fields and collections unsynchronized.

So a scrape is a task on the role's own loop, which copies numbers into a `Readings`, a plain class with no dependency. Prometheus's library
only writes the format and supplies the JVM's metrics, and is loaded by the first scrape. This was decided by reading, not measured. It gave
`/health` for free: a loop that has hung never runs the task. The one new cost is a histogram for each proxy loop, with fixed buckets, fed from a
clock reading that the slow-query log already took. The directory's leader copies its immutable image and counts partitions on another thread,
since every query in the cluster waits on its loop. The library's thread metrics are left out, because they take a thread dump.

Being watched was measured on `fraud` (size 0.3, 6,000 traversals a second, 6 cores of a virtual machine), in three alternating pairs of 20-second
runs. With all eight processes scraped every second and the page refreshing, a traversal took 533, 518 and 521 µs of CPU, against 542, 515 and
525 unwatched. Its p99 was 3.4, 2.9 and 3.0 ms, against 2.9, 2.8 and 2.7: slightly worse each time. The histogram is always on, so this does not measure it.

A storage node's readiness was first going to be "holds every partition aimed at it". Under constant moves that never holds. It counts only
partitions that are short of a copy for want of this node, and only until it has caught up once.

At first the monitoring port took only members' certificates, like every inner port. Writing the scraper's settings showed what that means: the
monitoring system would hold a credential for the data ports. Hence `--monitor-trust`. A real Prometheus server was run once against all eight
processes of a local cluster, and scraped each in under 7 ms.

## The page has no session

A cookie is sent by the browser on any site's behalf, and needs tokens, expiry and a store that proxies share. A password that the
browser remembers after a challenge is sent just as freely. The page sends `Authorization` from its own script, and the proxy never challenges. The slow hash is paid
once, because Bolt's sign-in already remembers matches. Rights are looked up at a new version for each request, so a dropped user is out at the
next refresh. The price is signing in again after a reload.

A cluster with no users has no password to hide behind, and that is the default on a developer's machine. Three checks cover it: data moves only
by POST with `application/json`, which another origin cannot send without a preflight; `Origin` must be our own; and `Host` must be a name that
nobody else can point at us. The first two do nothing against DNS rebinding, where the hostile page *is* the same origin. The browser test makes
Chromium resolve another name to loopback to show that.

Stored text is safe twice over. The scripts build only text nodes, and the content policy requires Trusted Types while allowing no policy, so
in browsers that enforce it, assigning to `innerHTML` throws.

## Drawing

The map is a canvas with whole-pixel squares. At 16,384 partitions a refresh was 310 to 440 KiB of JSON and a redraw took 7 ms (measured in
headless Chromium, on a busy machine). Tier and heat come from the storage nodes, asked only while someone looks and once for all viewers.
Putting them in heartbeats would have charged the directory's leader for a page that is usually closed.

Values reach the page as text, because JavaScript rounds integers past 2^53, and an account's key is such an integer. The graph is laid out by
d3-force, which comes from a WebJar, so the build needs no Node.js. The first screenshots showed captions on top of each other around any busy
vertex; a collision force and labels turned along their edges fixed most of that.

The page refreshes every 2 seconds while it is in view. A partition's tier is that of its fastest copy, and its heat is sampled from one read in 64,
so it is coarse at low rates. While the directory has no leader nobody's rights can be checked, so the page keeps its last figures, dimmed.
