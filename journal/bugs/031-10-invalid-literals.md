# Invalid literals failed late, or gave null

**How it showed.** `percentileCont(null, 2)` gave null, where Neo4j refuses the statement. The percentile was checked only beside a value.

Some 70 calls with invalid arguments ran on Keystone and on Neo4j 2026.08, each with one row and with none.

| Difference | Verdict |
|---|---|
| A literal percentile that is null, or not from 0 to 1 | Fixed. `LiteralArguments` refuses it in the checker |
| `point()` of a written map that lacks coordinates. `point({x: null})` gave null | Fixed there too |
| A parameter, a subscript or an item of a list has the wrong type | Kept, and in the manual's table. A plan is cached for all parameters, and the error comes when a row reaches it |
| `trim('ab' FROM s)` is taken | Kept, and in the table. Refusing it would break programs for no gain |
| `range('a', 2)`, `range(1.0, 2)`, `range(null, 2, 0)`, `toInteger([])`, an unknown unit of `truncate` | Both refuse a row, with other codes. Kept |
| A computed percentile of NaN | An error here, and a value there. Kept |

The first idea was to check the percentile before nulls are skipped. That would miss a statement with no rows, and would refuse
`percentileCont(null, $two)`, for which Neo4j gives null too.

**Cost.** These two now fail with a `SyntaxError`, where they gave an `ArgumentError`, a `TypeError` or null.

**Tests.** Two blocks of `known-answers.txt`. The first block's refusals were seen to give null or other errors on the server before the fix.
`OpenDifferencesTest` has lost its case of a parameter's type, which is now a documented difference.

**Not checked.** Literals of procedures and of schema commands.
