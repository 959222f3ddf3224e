# Four more ways in which import changed values

**Found by** independent testing of the operator's tools (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Under `sep=;`, the header `id;amount, EUR` was split at its comma, so `1;12,50` had the key `'1;12'` | The line was skipped and not obeyed, and a comma won a tie | It is obeyed. A tie stops the import, unless the list's first file has settled it |
| In joined files, a second header with its columns in another order became a vertex, and later payers became payees | Headers were matched by position | [B9](b9-import-guesses-from-too-little.md) had closed this: the import stops there |
| `10:00z` under `{timezone:Asia/Tokyo}` moved by nine hours | The parser takes `z` and `t`, but the test for a zone knew only capitals | It takes both |
| `007;+4912` became `[7, 4912]` in a column that followed a stored list of integers | Every list type was imposed as if declared | Each item must plainly be a number or truth value, as a single value must |

Independent testing of the fix (a model) found that a quoted `"sep=;"` was still taken for the header, so the file loaded as one column. It is
now obeyed too.

**Cost.** A header with as many of one delimiter as of another needs `--delimiter`. Speed was not measured.

**Tests.** `UnchangedValuesTest`, and `GuessesTest` for the header.
