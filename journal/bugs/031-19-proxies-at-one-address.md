# Proxies that shared an address hid each other's transactions

**How it showed.** With two proxies that advertise one load balancer's address, `SHOW TRANSACTIONS` left out the second one's, and `TERMINATE` said "not found" of a
write that then committed. Two relatives failed both commands for 20 s: a proxy that had just started did so whenever any old address had no proxy, and everyone did
after a proxy that was paused at the very end of its shutdown.

**Cause.** The advertised address served as a proxy's identity. And each proxy worked out by itself, from the lists that it had happened to see, who had gone and when.

**Fix (W18, from level 3).** The directory owns the rule. It lists every live session, and marks an expired one as silent until the leader has seen it so for 20 s, or
until a session is live on the same *socket*: the host's name and the address that the proxy listens on. A proxy only reads that list. Routing tables still name each address once.

A proxy at the end of its shutdown opens any further session without an address, and waits up to 2 s for the withdrawal of one that was already opening. That part needs no level.

| Option that lost | Why |
|---|---|
| Refuse the later session while the earlier one ticks, as the triage proposed | It breaks deployments that work today. And a proxy that is paused looks like one that has died, so the refusal would either delay restarts or let the twin in |
| List all live sessions, and leave absences to addresses | A paused proxy's twin would pass for its return, and its write would commit after "not found" |
| A random id for each process | A crashed proxy's restart could not be told from a twin, so both commands would fail for 20 s after every crash |
| A field for the socket in the opening tick | That tick is sent before the proxy has heard the level, and sessions from before `admin finalize` would lack it. The nonce is already sent, logged and kept, so 24 of its bits hold a digest of the socket |
| Put off a silent session's retirement, which needs no new command | Primaries would repeat their confirmations, and sweeps, for 20 s |
| Keep the times only in the leader's memory | Each election would fail both commands for 20 s |

**Cost.** One more log entry for each proxy that goes silent. A proxy that crashes and comes back at its address under another host name is now missed for 20 s, as it must be,
since it could be a twin. An election during those 20 s starts them again. `admin finalize` fails both commands for 20 s, once, if the directory remembers a crashed proxy whose
address has none now. A dead session counts as a proxy beside its restart until it expires, within 1.5 s.

**What stays.** Twins with the same host name *and* listening address, as in containers that are all given one name, are all asked, but one that is paused is not missed. So it is
for one pair in 16 million, whose digests agree. Until `admin finalize` the old rule holds.

**Tests.** `SharedAddressTest` replaces the known issue of `ActivityTest`, whose twin was only a mute session. `ActivityTest` now runs at both levels, and its
`norIfThePauseOutlastsItsWaitForDrivers` is no longer a known issue. The broken rules W18e and W18f put the old behaviour back, and W18g cuts the wait.

**Not checked.** An election while a proxy is silent. The simulator's random runs do not call `SHOW TRANSACTIONS`.
