# WebSocket and the Query API

Tools in a browser reach Bolt only through a WebSocket, and programs without a driver use Neo4j's Query API. The forms of its replies and its
statuses were taken from Neo4j 2026.08, by sending it about 25 requests.

## Other sites' pages

A browser lets any page open a WebSocket to `localhost`, and a new cluster has no users. So a request that names an origin is refused unless
that is the port's own, under a name that the port knows (else a site could point its name here), or `--allow-origin` names it. Admitting every
origin once there are users was rejected: any page could then guess passwords from inside the network.

## Memory

Netty holds a whole frame, and its HTTP aggregator a whole body, before anyone has signed in. A limit low enough for strangers would refuse
ordinary batches. So an arriving frame counts against the proxy's budget, and must be small until the sign-in. A body past 64 KiB is not read on
until its headers have signed in, and then counts against the team.

## Replies are built whole

Neo4j streams, so `UNWIND [1, 0] AS x RETURN 1 / x` gives the status 202, one row and then an error. Here it gives 400. The price is that a
result must fit a transaction's memory. Streaming was not built.

## A mistake

A closed connection terminated its request's transaction, as it should while a statement runs. But a client that sends `Connection: close`
closes after every reply, so its explicit transactions ended after their first request. `QueryApiTest` found it.
