# Columns of SHOW, the type of EXPLAIN, statuses and escapes

**Found by** independent testing of the clients (a model), once each. All were then run on Neo4j 2026.08.

## Fixed

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `SHOW ... YIELD b, a RETURN *` gave `a, b` | A star sorts its names. Neo4j keeps their order straight after `SHOW`, though not after `CALL` | That `RETURN` lists the yielded names in their order | `ShowColumnsTest` |
| `EXPLAIN CREATE ...` had the query type `r` | One kind decided both how a statement runs and what is reported | `EXPLAIN` still runs as a read, and reports the kind of what it explains | `DriverDetailsTest` |
| `'\u005Cn'` was a backslash and an `n` | All escapes were read in one pass. Neo4j replaces Unicode escapes first | Two passes over a string | `StringEscapesTest` |

**Cost.** A client that took those columns by position gets another order. In a string, `\u005C` now starts an escape, so a backslash is written
`\\`, and a string that ends in a single `\u005C` is refused, as in Neo4j.

## Left open then

No fix was tried at the time. All have been [fixed since](escapes-show-and-explain.md).

- **Unicode escapes are read only within quotes.** `RETURN 1 \u002B 1` is a syntax error, and 2 in Neo4j. An escaped quote ends a string there,
  but not here. Replacing them before lexing would move the positions in errors, and the redaction of logs would have to do the same.
- **The `YIELD` of a `SHOW` drops the variables of earlier clauses,** so `UNWIND [1] AS d SHOW FUNCTIONS YIELD name RETURN *` lacks `d`. It is
  converted to a `WITH` of only its own columns. Neo4j keeps them in Cypher 25, and refuses the statement in Cypher 5. This was found while
  fixing the order of the columns.
- **Two commands have another query type.** `SHOW CURRENT USER` gives `r` for Neo4j's `s`. `EXPLAIN TERMINATE TRANSACTIONS` gives `s` for `r`, which
  the fix above caused. Independent testing of that fix (a model) found these and the next.
- **`EXPLAIN` needs the parameter that names a label,** as in `CREATE (:$($label))`, since such a statement is planned once its names are known.

## Kept

An integer above 2^53 is compared exactly with a float. The report said that Neo4j rounds, but it contradicts itself.
`9007199254740993 = 9007199254740992.0` is true there as literals, and false once the two are variables. As variables, 2^63 - 1 is both equal
to 2.0^63 and less than it. Keys and indexes need one order, so nothing changed. The docs did not list this difference, and now do.
