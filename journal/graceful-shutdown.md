# Stopping a process without an error

A killed storage node already cost clients only time. A rolling restart had three other ways to fail them: stopping a second node before
the first had rejoined leaves one copy, and writes wait; stopping a second directory member too soon takes the quorum; and a proxy that
ends takes its connections' requests with it. The behaviour is in [docs/runbook.md](../docs/runbook.md#restarts).

## A storage node

| Option | |
|---|---|
| Drain it | Copies everything to other nodes and back, and needs a fourth node |
| Resign each primary, then have each primary remove it | Two rounds for each partition, and a new standing that the balancer and every joiner must know |
| Ask to be suspected | Built. One existing entry fails over every partition, and suspicion is always safe, so the protocol gains no rule |

The request is a phase in the heartbeat, so it survives a change of leader and needs no log entry. The leader grants it only when each of the
node's partitions has two other live, warm copies. That moved the pacing of a rolling restart from the operator into the cluster: every
simulator seed ends by stopping each node the moment that the last one has been started.

## A directory member

JRaft already sends its best follower a "time out now" when a leader shuts down. Only the wait for a quorum was missing.

## A proxy

Bolt has no "go away". Closing idle connections races with the client's next write, whose outcome is then unknown. So the proxy leaves the
routing table, outwaits the table's lifetime, and only then refuses, with the code that makes drivers forget an address. The lifetime went
from 10 s to 5 s, to halve that wait.

The acceptance test uses auto-commit statements, which drivers never retry. It failed twice, for two reasons that looked alike:

- **Ours.** A lone proxy named itself by the address in the driver's request, so as to work through a tunnel. That is the address in the
  driver's URI, not the one that it dialled, so the survivor of two sent every driver back to the dead one. This was as wrong after a
  kill. A proxy that has ever seen a peer now gives the advertised addresses.
- **The driver's.** With no database named, it asks only its URI's address for a new table. No server can help while that address is down, so
  the test names the database, and the docs say to.

It failed once more, on two starved cores: two statements lost their connection to the proxy that was stopping. The logs were not kept, and
twelve more runs on two cores did not repeat it, so the cause is not proven. Reading found two ways to end too early, and both are closed:

- The wait for drivers' tables was counted from asking to withdraw, not from the withdrawal.
- A proxy with no client skips that wait, but still accepted connections in its last 50 ms. It now closes them before their handshake, which a
  driver takes as a reason to try the next proxy.

Neither was the cause. A check with many more clients, written independently of this code, found two that repeat at will:

- **The Java driver closes its pool to a server that leaves the table**, if it counts no connection in use, and under concurrency that count
  is too low. An open transaction broke 3.9 s after `SIGTERM` in four runs of four, while its proxy was alive. A leaving proxy now stays in
  every table, but only as a router: drivers keep their pools to those, and send them no statements.
- **"Has ever seen a peer" was remembered by the process.** A restarted proxy whose peer stopped a second later had seen none, named the
  driver's first address, which was the peer's, and left the driver with no router. It happened at nearly every second restart. The
  directory remembers now. Having each proxy remember who had left would have needed no change of format, and has the same hole.
