# Import took the first line for a header, and the first columns for keys and ends

**How it showed.** Each of these exited with 0.

| Input | Result |
|---|---|
| Edges without a header, `C100,C200,9.5` | The first edge was lost, and a property was named `9.5` |
| `,src,dst`, as pandas writes it | Edges went from the row number to `src` |
| `receiver,sender` | Edges went backwards |
| `limit,owner,account_id` | `limit` became the key |
| A last row `Total,,2512500`, among text keys | A vertex |

**Cause.** Position was trusted unless a short list of signs spoke against it: a first heading that is a number, or ends named like `to,from`.
[The last fix](found-misleading-headers.md) had lengthened that list. A wrong end is noticed only if it names no vertex, and small integers
always name one.

**Fix.** The burden of proof is turned round. Something must speak for a reading, and otherwise the import stops and prints the flag.

- `EndColumns` collects every pair of columns that is named like a start and its end, and takes one only if no other competes. The words are
  in `EndNames`. A word that is missing there costs a question.
- `KeyColumn` takes the first column only if it does not seem to number the rows, and no other has a likelier name.
- `FirstRows` reads up to 100 rows, and only where the names do not settle it. A line is a header if it has a word above numbers, dates or
  codes, and no heading that looks like a value.
- A later file's first line that has a heading in its own column, as `id,2024` after `id,2023`, is no longer a row.

**Options.** Only the chosen ones were built.

| Option | Judgement |
|---|---|
| Always require the flag to name the ends | Safe, but it breaks `from,to` and both public data sets |
| Refuse any heading that is a number | `id,2023,2024` is a header, and `ann,London` is not |
| Turn `receiver,sender` round, as `dst,src` now is | Right for `SENT`, and wrong for `RECEIVED_FROM`, which loaded rightly before. So roles load in their usual order, and are asked about in the other |
| Take `from` and `to` wherever they are | They are a period in `employee,department,from,to`. A later pair is taken only if one of the first two columns is in it, or is plainly the edge's own |
| Find the ends by which columns hold keys | Row numbers and amounts are keys too where ids are small, and it cannot tell the direction |
| A `--header` flag | A list that starts with a file of only the header does that already |

**Wrong guesses.**

- `a,b` and `node1,node2` seemed safe names, but they are also the first row of a toy graph. They count only if the rows under them differ.
- A later file's first line was at first refused if it held any heading. An existing test showed `ben,user` under `user,role`, so the
  position counts too.
- Two pairs may share a column. `source,to,from` loaded from `source` to `to`, since `from` and `to` were dismissed as a period. Trying 25
  further headers found it.
- The reversed key and the row of totals were not foreseen. A script that saves sample files again as people do found them, in 229 variants
  of two vertex and two edge files.

**What that script still reports,** all of it meant: an added column is loaded, `1.2E+04` makes its column `double`, a time keeps its own
offset, and Excel's day numbers are integers.

**What is left.** A headerless file loses its first row if that row reads as a header in every way, as `name,London` does. A first column
that counts the rows under a name that is not listed is still the key, unless another column is named like one.

**Cost.** Some files that loaded rightly now need their columns named, such as `manager,employee`, or `land,stadt` above words. AMLSim's and
FinBench's files need nothing.

**Tests.** `EndColumnsTest` and `FirstLineTest`. On the old code, 83 of their 103 cases fail.

## Only the key's cell can show a header

`Ana,unknown` above `Bo,40` still lost its first row, since a word above numbers in *any* column counted. No statistic can mend that: the file
has the same shape as `land,size` above `Peru,40`, and a list of placeholders such as "unknown" has no end. But a row can have a placeholder
anywhere except in its key. So the question is now whether the first line's cell in the key's column can be a key.

| That cell | The line is |
|---|---|
| Is named by a flag, or is exactly the label's declared key | A header, since the user said so |
| Is a word, above only numbers or dates | A header. A word above codes or e-mail addresses no longer counts, as `admin` and `root` are keys |
| Is a name for keys, such as `id`, `name`, `country` or the label's | A header. If it may also be a key, another cell must agree: `ID` above `IA` and `TX`, or `Dr. No` |
| Anything else | Asked about |

For edges, `a,b` needs numbers under it, and ends whose headings recur as keys, as in `start,end,3` above `start,a,1`, are asked about.

`user_id,friend_id` had been questioned for its direction, and not as a header. It loads now: the first column only says what a vertex is, the
second is the only other id, and that one is not named like a start, as `follower_id` is. So does `parent,child`.

Requiring a flag for every file would be the only rule with no list of names in it. It would break every documented command, to save the row
of a vertex whose key is literally `id`. **Cost:** a text key under an unlisted name, as in `kunde,ort` above `K100,Ulm`, now needs `--nodes A.kunde=`.

## One sign is not enough

Each of the two signs above still lost a row by itself: `admin,Ann` above `100,Bo` is a word above numbers, and `name,noun` above `run,verb` has a name
for keys. Now two signs must agree. One must be a usual name of a column, and one must be in the key's cell.

| The key's cell | Also needed |
|---|---|
| No word of any language, as `id`, `uuid` and `user_id` | Nothing, unless the keys under it are codes of its shape, or names of columns too |
| A word that keys are called, as `name`, `user` or the label | Another usual name, a word above numbers or codes in any column, or a small letter above capitals |
| Any other word, above numbers or dates | Another usual name |

Two words above numbers are not two signs: a row such as `system,unknown` above `100,40` has both for one reason.

**Cost.** `kunde,ort` above `100,Ulm`, and `name,team` above `ann,red`, now need the flag. **What is left** is a row whose key is literally `id` or the like,
or in which two cells happen to be usual names of columns. Refusing those would refuse every ordinary file.
