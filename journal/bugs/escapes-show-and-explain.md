# Escapes outside quotes, variables before SHOW, query types and EXPLAIN

These were [left open](found-details-that-drivers-show.md) in the last release, with no fix tried. Each was compared with Neo4j 2026.08 as a family.

## Unicode escapes

Strings and quoted names each had a decoder, which ran after the lexer. They disagreed on an unfinished escape, and nothing decoded the rest of
the text. `StatementText` now replaces all escapes once, before the lexer, and keeps for each code point where it was written. That table was the
feared part, and is one array: errors point into the text as it was written, and a column without an alias keeps its written name. The log's
redaction lexes the same text, so a string whose quotes are escapes is hidden too.

Leaving an unfinished escape alone in comments and names would have broken nobody. It was not chosen, because it needs a second rule that knows
what the lexer knows, and Neo4j refuses `// c:\users` as well.

Three of Neo4j's answers were not copied. It reads `\u+041` and `\u-041` as escapes, it lets half of a surrogate pair through, and it cuts a
column's name short if that ends in an escape.

**Cost.** `'a\u0027b'` used to be a string with a quote in it, and now ends at that quote. A `\u` without four digits is refused in a comment and
in a quoted name too.

## SHOW

A `YIELD` became a call that bound the columns' own names, and then a `WITH` of only their aliases. That dropped the earlier variables, and also
made `YIELD name AS n` collide with an earlier `name`, so that two `SHOW`s could not both yield one. Adding a star to the `WITH` would have cured
only the first, and leaked the columns' own names.

The call now binds the aliases. Neo4j lets the `YIELD`'s own `WHERE` and `ORDER BY` use a renamed column's name, even over an earlier variable,
so these expressions get it as a local variable. `RETURN *` lists the earlier variables by name, and then what consecutive commands yielded, in
order. Neo4j refuses a combined `SHOW` without `YIELD` or `RETURN`, or with `YIELD *`. Keystone still runs those.

## Query types

Neo4j types a call by what it concerns, not by what it changes. `SHOW CURRENT USER`, `SHOW DATABASES` and `dbms.components` are `s`, and
`TERMINATE` is `r`, with or without `EXPLAIN`. Only the first and `EXPLAIN TERMINATE` had been reported. `Purpose` now gives the reported kind
apart from the one by which a statement runs. A write beside `dbms.components` is `s` there, and stays `w` here.

## EXPLAIN

A statement with labels from parameters is planned anew for each set of names. `EXPLAIN` uses those that it is given, so that its plan shows the
real keys and indexes, and the placeholder `$name` for the rest. It warns of no placeholder as an unknown label.

**Tests.** `StringEscapesTest`, `ShowColumnsTest`, `ExplainTest` and the last paragraph of `known-answers.txt`, which failed before, and the cases
of `DriverDetailsTest` that were expected to fail.
