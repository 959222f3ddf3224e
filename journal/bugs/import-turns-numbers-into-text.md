# Import turned columns of numbers into text

**How it showed.** With `--decimal-comma`, `1.250` beside `80,5` loaded as two texts, with exit 0. So did `80.5` under that flag, `1 250` or
`1'250` with or without it, `$12.50`, and one number among two `NULL`s.

**Cause.** A doubtful number was one with a comma in it. Every other form counted as a word, and a column was held to be numeric only if more
than half of its cells were numbers.

**Fix.** `NumberStyle` knows a number in any style: grouped, with the other decimal mark, with a typographic or accountant's sign, or with a
currency or a percent sign. Such a cell counts as a number, and stops the import with advice for its form. Placeholders such as `NULL` no
longer count towards the half. The new `--thousands-separator` reads groups of three, and India's groups of two.

**Options.** `--decimal-comma` could have implied that points group digits. But files mix styles, and a latitude of `52.520` would silently
become 52520. Letting `--type amount=double` accept groups would read `1,250` as 1250 for someone who forgot `--decimal-comma`. So the
separator is named, as the decimal mark is.

IP addresses, versions, dotted dates and telephone numbers with a `+` stay text.

**Cost.** User CPU seconds of a whole import into an in-memory target, for 1.5 million rows with a name, a timestamp, an IP address, an amount
and a country. Runs alternated, on a busy machine.

| | Before | After |
|---|---|---|
| At first: every address went through the patterns | 14.4, 15.2, 15.4 | 20.4, 19.1, 19.3 |
| With points that are not three digits apart ruled out first | 15.2, 15.4, 16.0 | 17.5, 17.4, 16.7 |

That leaves about a tenth, on a file that is mostly text without declared types. Plain numbers and declared text do not take this path.
A column of `$12.50`, or of references such as `612 345 678`, now needs `--type COLUMN=string`.

**What is left.** Without a flag, `1.251` beside `980` is a decimal. A column that is all full-width digits, or all `5 kg`, is text.

**Tests.** `NumberStylesTest`. On the old code, 22 of its 29 cases fail.
