# `apoc.path` read its filters and lists otherwise than APOC

**Found by** the tester of Cypher's answers, and by a reader of the design.

**How it showed.** A walk went through vertices that `-ns\:Blocked` or `-Blocked,` denied. A quoted type with a colon followed another type,
`<T>` went both ways, and `-*` denied everything. `allowlistNodes` was joined with `whitelistNodes`, and a tree refused a `uniqueness`.

**Cause.** Three classes each split the text in their own way, and the generated test used only plain names.

**Fix.** `FilterText` reads all filters. The newer name of a list wins if it has any vertices, and a tree ignores `uniqueness`.

An empty name is refused, as in `R||S`, where APOC follows every type, or in `X:`, which it takes for a label with a colon. A wrong guess was
that APOC strips the spaces around a name. It does not, and then finds nothing. Keystone still strips them, as the manual now says.

**Cost.** None.

**Tests.** `known-answers.txt`, and the odd names and filters that `RandomApoc` now generates.
