# An independent check of sign-on, the audit log and rights

[The earlier check](check-of-feed-rights-and-lookups.md) left out single sign-on and the audit's rules. This one ran on real processes, with two
proxies, the JavaScript driver, HTTP, and an OpenID provider on loopback. Its tester had written none of the code. The script was not kept.

| What | Result |
|---|---|
| 19 reads, through text, full-text and point indexes too, each by password, by token, impersonated, over HTTP and at a checkpoint | Nothing hidden, but a vertex at a checkpoint from before its hiding label, as documented |
| 100 denials and revocations through either proxy, each followed at once by six reads | None of 600 went by the old rights |
| Ten kinds of bad token, a group named `admin`, a new key, a dropped provider, a suspended user | As documented |
| A token that expires on an open connection | Refused. **But not while it impersonates** |
| Others' transactions, costly statements, projected graphs, HTTP transactions and idempotency keys | Not shown, and not usable |
| The logs, with 780 audit lines | No stored value or password |

Not checked: the status page's data, TLS, and any of this during faults.

## An expired token went on impersonating

`Identity.requireUnexpired` looked at its own credential. Under impersonation that only wraps the one that signed in. Rights were followed
through the wrapper, and expiry was not, so a gateway's pooled connections outlived its token without limit. Each feature had a test, and
the pair had none. `IdentityTest` fails without the fix.

## The feed showed everyone's metadata

Metadata holds idempotency keys, and whatever else an application puts there. Only the last option was built.

| Show it to | Against |
|---|---|
| The writer's team | The archive stores no team, and a token's user has none to look up |
| Whoever sees the whole graph | Metadata is not part of the graph, and `SHOW TRANSACTIONS` hides it from such a reader |
| The writer, and those with `SHOW TRANSACTION` on it | A consumer that selects by others' metadata needs that grant |

It is emptied before selectors see it, or they could test guesses.

## Leaks that stay

| Leak | Why |
|---|---|
| That a unique value is taken, or that a vertex has hidden edges | Hiding it would break the constraint, or let the user delete what it cannot see |
| The order of hidden keys | It can be closed, and was not. Sorting, `min`, `max`, APOC's lists and ties of full-text hits share one static order, which knows no user. `HiddenKeyOrderTest` shows it |
| A vertex at a checkpoint from before its hiding label | Each vertex would have to be read at two versions |

## Tests

Users with privileges did write in `LimitedUserTest`, but those writes were only held against the model, and never compared with the graph
without hidden parts. An unlimited user there would see what the limited one writes and cannot read. So the same user now makes them in both
graphs, and refusals must agree too. At first four of twelve users differed. With broken constraints and refused deletes of vertices left
out, which are the first row above, none does.

It now also draws privileges on the database and the DBMS, for 26 statements. Those that name users (`IMPERSONATE`, and on transactions) have
only fixed cases. The model was wrong twice: `SHOW USERS` without the privilege shows the user itself, and `SHOW ROLES` needs `ACCESS`.

`SecondLabelRightsTest` guards against quadratic work again, by the bytes that the simulator's thread allocates. Fifty statements took 4.1 MB
early in a transaction, and 3.3 MB after 20,000 writes. A variant that checked all earlier writes at each statement took 28 MB.

The comparison with Neo4j has a unique constraint's `type` again, with Cypher 25's name turned into Cypher 5's.

## Neo4j's guides

[The manual](../docs/algorithms.md#neo4js-guides) lists what fails. Entity resolution ran on its own files, and fraud detection on 200
generated clients. A statement counted if it ran: answers were not compared with Neo4j's.
