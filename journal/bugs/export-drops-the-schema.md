# An export dropped the schema without a word, and failed whole on an odd name

**Found by** independent testing (a model).

**How it showed.** The docs recommend export and import for changing the number of partitions. The copy had no unique constraints, indexes,
time properties or retentions, so it took duplicates and kept edges for ever, and neither command said so. Apart from that, one vertex with
the property `''`, which `SET n = {``: 1}` stored, made the whole export fail. Empty labels and types turned out to have been refused by
the parser of every release.

**Fix.** Version 3 of the manifest has a row for each key, constraint, index and time property, under the same checksum as the list of
files. It also names what is left out, and both commands print that.

| Question | Choice | Why |
|---|---|---|
| Cypher text, or rows | Rows, applied below Cypher | `CREATE CONSTRAINT` on an empty label makes its key, which a unique constraint on a label without one must not become |
| Before the rows, or after | Before, and undone if they fail | A kill after the rows would leave them unguarded, and a second run would stop at duplicates. The import also checks the values and orders the edges as it writes |
| Retentions | Arrive stopped | Expiry cannot be undone, and the export may be old, or the cluster's clocks wrong |
| Cutoffs | Named, not applied | One would expire edges that the other cluster has already |
| Users and teams | Named, not exported | CSV files travel further than password hashes should. A backup has them |
| A constraint that is still being built | Named, not exported | The rows may break it |
| A clash with the cluster's own schema | The cluster's stays, and a taken name gets a number | Such an import worked before |

**Odd names.** Teaching escapes to the header parser, the `:LABEL` cell and the manifest would have changed what users' own files mean.
Instead both sides work with a catalog in which odd names are respelled (`NameEscapes`), and only the making of tokens spells them back. The
mark is a backtick, since `%` starts real headings such as `% change`. This replaced the checks that made an export fail
([long names](found-export-of-long-names.md)). An export of a graph that is past today's limits on names says so, and its import makes them
under the limits of release 0.1.0, which made them.

A label whose rows together had more than 16,384 properties failed too, since a header only ever grew. It now starts afresh.

**Cost.** Not measured. A killed import leaves the schema. A program that creates its indexes after `--from` needs `IF NOT EXISTS` or
`--skip-schema`.

**Tests.** `ExportedSchemaTest` moves 600 generated names and each kind of schema between two clusters. By hand, a graph with empty
property names that 22c4b910 had made, and refused to export, was exported and imported whole, and exports by 22c4b910 and 0.2.0 loaded.
