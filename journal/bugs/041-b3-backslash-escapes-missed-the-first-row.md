# `--backslash-escapes` missed a file's first row, and changed unquoted text

**Found by** the tester of restores and imports, in the fix of B3 and before its release, on real processes.

**How it showed.** Spark writes no header unless it is asked to. Such a file was refused if its first row had `\"`. With `--no-quotes` as well, the import stored
`"a""b"` for `"a\"b"`, and exited with 0.

**Cause.** The escapes were resolved only after the first record had been read, to see whether it is a header. They were also resolved where quotes enclose nothing.

**Fix.** The first record is cut and split with its escapes too. `ReadOptions` says in one place whether a file has any.

**Tests.** Two in `QuotingTest`.
