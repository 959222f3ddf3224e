# An empty property name was stored

**Found by** independent testing (a model). `SET n += row`, with a row that had an empty key, stored the property, and `export` then failed.

**Cause.** Only the checker refused an empty name, and it sees only `CREATE ({...})`, `MERGE` and `SET n.name`. A map that is a value, a literal
map in a `SET`, and `n[name]` all went past it. A name with a null character went the same way, which Neo4j also refuses.

**Options.**

| Where to refuse | Verdict |
|---|---|
| Where the directory makes a name's token | It would cover every route at once. But a database that already has the token would go on taking the name, and `import --from` must be able to bring an old graph back whole |
| Where a map becomes properties, for each entry that is not null | Chosen. A literal map with such a key is compiled as a value, so that there is one check, and so that it fails only for a row that reaches it, as in Neo4j |

`TokenNames` has the rule. A name that is written out as a name is a `SyntaxError`. One that arrives as a value, or is in a schema command, is a
`TokenNameError`. Of 64 statements that were compared with Neo4j 2026.08, three reads differ, and three refusals by their code. A label from a parameter had been an `ArgumentError`.
`import` was tried too, and already refused an empty heading and an empty label.

**Kept.** Neo4j also refuses to read ``` n.`` ```, but it can never have stored one. Here that stays, and so does removing it with
`REMOVE n['']` or a null in a map, which Neo4j's rule for values allows anyway.

**Cost.** Copying all properties of a vertex that has such a name now fails, until it is removed.

**Tests.** `TokenNamesTest`, of whose 25 cases 22 failed before.
