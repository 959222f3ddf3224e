# A duration of nulls was zero, and other nulls were let through

**Found by** independent testing (a model). A purge by `n.made + duration({days: n.keep})` deleted a vertex that had no `keep`, where Neo4j
fails the statement. The same testing found that `avg` of 44 and 68 hours was `PT56H`, and `P2DT8H` in Neo4j.

**Cause.** An earlier comparison had shown that `duration({days: 1, hours: null})` runs in Neo4j, and the rule taken from it was "a null field is
zero". The true rule is that a null field is left out, and that some field must remain. They differ only when all fields are null, or there
are none. The generated comparison builds its durations from text, so it could not tell.

**Method.** Whole families were put to Neo4j 2026.08 and to Keystone, through one driver:

| Family | Statements | What differed |
|---|---|---|
| Each field of each date and time constructor, and of `truncate`, as null | 615 | 39 ran on only one side, all for a null or missing `year`. Errors' codes were not compared |
| Each function with each subset of its arguments null, and operators, clauses and procedures with a null | 289 | 88, below. 15 were left before the last of those fixes: errors of another code, unsupported constructs, the columns of `TERMINATE`, and `CONCURRENT` |
| Durations from maps, their sums, averages and quotients | 93 | 30. 9 are left, below |

| Case | Keystone gave | Neo4j, and Keystone now |
|---|---|---|
| `duration({days: null})`, `duration({})` | Zero | An `ArgumentError` |
| `duration({days: 1, DAYS: null})` | Zero | One day |
| `duration({days: 1, other: null})` | An error | One day |
| `range` with a null | Null, so that an `UNWIND` silently gave no rows | A `TypeError` |
| `truncate` with a null unit or value, `fromEpoch` and `fromEpochMillis` with a null | Null | `ProcedureCallFailed` |
| `truncate` with a null map | Null | As with no map |
| `split` with a null among its delimiters | An error | Null |
| `SHOW TRANSACTIONS` and `TERMINATE` with a null id | An error | No row, and "Transaction not found." |
| An edge from a null vertex | A `SemanticError` | An `ArgumentError` |

The manual had listed the nulls of `range` and `truncate` as a difference. They were changed all the same, because the null goes on into a
`SET`, which removes the property, or a `WHERE`, which drops the row, and nobody is told.

**The average.** Neo4j carries whole days out of the seconds, but only upwards: -44 and -68 hours give `PT-56H`. `sum` and `/` carry nothing,
so the first guess, that `/` was at fault, was wrong. In 500 random averages, read from lists and from stored properties, none
differs by a microsecond. Some are a nanosecond or two apart, where Neo4j's floats round and its two runtimes sometimes disagree.

**Kept, and why.**

- A null `year` is the year 0 in Neo4j. That is this same bug, so it stays an error.
- `duration({days: 0.0 / 0})` is zero in Neo4j. It stays an error.
- `duration({days: 1, DAYS: 2})` is one day there and two here. A field of the wrong type is a `TypeError` there and an `ArgumentError` here.
- The number before `CONCURRENT` is not evaluated, so a null there is no error. It cannot change an answer.
- Keystone's own procedures refuse a null, except where the manual gives it a meaning: no retention, no quota, all labels.

**Cost.** A statement that counted on a null from `range`, `truncate` or `fromEpoch` now fails, and needs a `CASE`.

**Tests.** Three paragraphs of `known-answers.txt`, from "A duration needs a field", which failed before.
