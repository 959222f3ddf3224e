# The import read some files in one of two ways without asking

**Found by** earlier testers (models), and listed as known issues.

| Input | Before | Now |
|---|---|---|
| `1.250` and `2.500`, with semicolons | 1.25 and 2.5 | Asked about, unless the file has a point that cannot group, or the column an ungrouped thousand |
| A column of full-width digits | Text | Asked about, like any number in another style |
| `satz,city,email` above 1, 2, 3 | The row number was the key | Asked about under any heading that is no key's, if another column holds distinct addresses, codes, or integers too dense to be distinct by chance |
| No header, and a first key `id` or `name` | The row was lost | Refused if another of its cells comes again in its column, or is an address or truth value above others |
| LDBC's `Person.id\|Person.id` | Refused under every flag, since ends were passed on by name | Start and end, in that order |

**Cause.** Decisions went by lists of names, or by one cell. The new ones go by the values, and no list has grown.

**Not changed, on purpose.**

- `5 kg` stays text. That is the file's value, no number keeps the unit, and columns such as `90 min` are ordinary. The import prints the type, and
  refuses if the property holds numbers already. The known-issue test wanted a question, and now requires those three things instead.
- With other delimiters, `1.250` is a decimal. Asking would stop every file of coordinates with three places.
- `kunde,name` above 1, 2, 3 keeps its first column as the key. Nothing competes with it, and no value is lost.

**What cannot be told.** `id,noun` above `book,dune` is a table with a header, and equally a longer one without.
`FirstLineTest.aFirstRowThatReadsAsAHeaderIsNotLost` loads one file rightly in both ways, by saying which it is. Unasked, it is a header, and that stays a known issue.

**Cost.** Some files that loaded rightly now need a flag: `employee,name,email` with ids that count up from 1, and a file with semicolons whose
decimals all have three places. Speed was not measured.

**Tests.** `DoubtfulColumnsTest` and `FirstLineTest`, of which 15 cases failed before.
