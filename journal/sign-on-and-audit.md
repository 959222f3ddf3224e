# Single sign-on, the audit log, and asking every proxy

The options below were weighed on paper. Only the chosen ones were built.

## Tokens

Providers are in the catalog, not in each proxy's flags, so that a change of a mapping holds everywhere by the rule that privileges have
(G1). Nimbus verifies tokens and caches keys.

- A claim gives only the roles that it is mapped to. Were a group's name taken as a role's, whoever can make a group called `admin` at the
  provider would own the database.
- A user's name starts with its provider's, so that two providers' `ana`, and a stored one, never share transactions or audit lines.
- Expiry is checked before each statement. A check before each row would fail statements that had already committed, as a matter of routine.
- Tokens are verified on virtual threads. On the two that hash passwords, a provider that is down would have delayed everyone.

At first every bad token was answered as an overload, since the wait for a password's hash turned any failure into that. The test with a
real driver found it.

## The audit log

It goes to each proxy's log, where changes already went. In the graph, every audited read would have become a write.

A read is recorded by what it asks for, in the place that filters it. Going by the statement's text would miss `RETURN n` and dynamic
properties. Going by rows alone would miss `WHERE c.ssn = $guess`. Only the far ends of edges go by rows, or every hop to an unlabelled node
would count as a read of every label. HTTP signs in with each request, so like sign-ins are counted. The cost of a line was not measured.

## Asking every proxy

| Option | Against it |
|---|---|
| Connect to the others' Bolt ports | A proxy has no credentials for them, and may not reach their advertised addresses |
| Report transactions in every tick | All pay, all the time, for a rare question |
| A port of its own | A new flag and firewall rule in every deployment |
| Pass questions through the directory's leader (chosen) | Answers share the ticks' connections |

So an answer has about 256 KiB at most, a proxy has one question out at a time, and the leader drops mail for a connection with a backlog.
A proxy whose ticks go through a follower gets no mail, and is left out. This was tested in the simulator, with two proxies.

Statements are summed by their text without literals, which is made once, with the plan. A table for each loop would need no shared
counters, but with 900 teams would take as many times the memory as there are loops.
