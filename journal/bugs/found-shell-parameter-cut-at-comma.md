# The shell kept only what came before a comma in a parameter

**Found by** independent testing of the clients (a model).

**How it showed.** `query -P amount=1,500` stored 1, and `-P ids=1,2,3` deleted only the first, both with exit code 0. `:param` did the same.

**Cause.** The shell ran `RETURN` with the text appended, and took the first of any number of columns.

**Fix.** The text goes in brackets, so it is one expression or a syntax error, and a result of several columns is refused. The closing bracket
is on a line of its own, or a trailing comment would swallow it.

That fix refused `:param x => 1; // comment`, as independent testing of it (a model) found: the semicolon was now inside the brackets. The text
is therefore first cut as a script is, and must be one part.

**Cost.** None known.

**Tests.** `aParameterIsNotCutAtAComma` and `aParameterMayEndAsAStatementDoes` in `ShellLossesTest`.
