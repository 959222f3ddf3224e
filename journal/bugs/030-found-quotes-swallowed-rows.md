# Two quotes in a file with tabs swallowed the rows between them

**Found by** the third tester of operators' tools, a model. Of 1,000 rows, 110 were loaded, one with another row's value, and the exit code
was 0. Release 0.3.0 did the same.

**Cause.** Databases write files with tabs or bars and no quoting. A cell that began with `"` and a later one that ended with it were read as
one quoted cell. Those bytes are valid CSV too.

**Fix.** A record of several lines is refused if its first and last lines have at least the header's width. `--quotes` or `--no-quotes` says which is meant.
The parser cannot turn quoting off, so it is given half of a character as its quote, with which no decoded cell starts.

**A first fix** wanted exactly that width of every line. Its tester got past it with a trailing delimiter, a line of one space, and a file of
one column.

**Not taken.** The same test for commas and semicolons would refuse ordinary CSV, such as an id beside an address of two lines with a comma in
the second. Files with those delimiters cannot hold free text without quoting, so quotes there are taken at their word. A whole cell in quotes
on one line still loses them, whatever the delimiter, unless the flag is given: spreadsheets write exactly that.

**Test.** `QuotingTest`. Its cases of commas and semicolons are expected to fail.
