# The interactive shell changed text

**Found by** the tester of clients (a model), on 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| From a Latin-1 terminal, a `MERGE` of `Möller` overwrote `Müller` | Both had U+FFFD for the byte. Arguments and passwords were checked for that, and typed lines were not | The same check |
| A typed tab was dropped | JLine took it for completion, of which there is none | The key inserts itself. JLine's `disable-completion` was tried first, and dropped it too |
| A pasted CR LF in a string became two line feeds | JLine turns each CR of a paste into one | The pair is one line end |
| A stored escape sequence reached the terminal in an error's message | Only rows were escaped | Messages are too |

A terminal that does not mark pastes still gives two line ends for a CR LF, since that cannot be told from two keys.

**Cost.** A real U+FFFD must be written as an escape in the shell.

**Tests.** `PromptTest`, and a case of `ShellLossesTest`. All four failed with the fixes taken out.
