# `import` gave a property a second type, and so loaded duplicates

**Who found it.** The tester of files in and out, a model.

| How it showed | Cause | Fix |
|---|---|---|
| The advised `--type id=string` also made the customers' keys text, so `'1'` stood beside `1` | A flag reached every column of its name, and a declared column was compared with nothing | Flags take `Label.column`, which the advice uses wherever the name is shared. A bare flag that reaches several labels or types is still compared with what is stored |
| A stored `:Client:Person {id: '7'}` was loaded again as `{id: 7}` | Only vertices that the flag's first label identifies were read | A column sees its property under every label of its rows, and a label's vertices include those that have it as a second |
| With a `:LABEL` column, ages became text | Such rows were compared with nothing. Nor were edges with a `:TYPE` column | `RowTypes` notes which labels and types really got which values, and they are compared once they are read |
| `["red", "blue"]` became a list of one text | A list is split only at `;` | A cell in brackets or braces stops the import, unless the heading itself says `:string[]`, as in Neo4j and in exports |

Reading such a cell as JSON lost: it is one more guess, and PostgreSQL's braces would need another.

**Cost.** More imports read the stored values of their properties: those with a `:LABEL` or `:TYPE` column, with second labels, or with a shared `--type`.

**Tests.** `TypesElsewhereTest`.
