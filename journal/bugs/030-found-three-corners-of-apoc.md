# Three functions of APOC differed from it in corners

**Found by** the fourth tester of connectors, a model, against APOC 5.26.0.

| Call | Gave | Cause |
|---|---|---|
| `jaroWinklerDistance('', '')` | 1, where APOC and 0.3.0 give 0 | The fix that lets a timeout stop it wraps both texts, so the library's test for equal ones no longer held |
| `coll.min` and `coll.max` of mixed types | The first or last in `ORDER BY`'s order | APOC compares with `<`, and keeps the earlier of two items that cannot be compared |
| `lpad` and `rpad` with an empty filler | An error, even where nothing was to be padded | The filler was checked first |

**Test.** Three lines of `known-answers.txt`, whose block failed at the first before the fix.
