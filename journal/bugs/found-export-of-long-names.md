# An export of release 0.1.0's long names could not be imported

**Found by** independent testing of the operator's tools (a model).

**How it showed.** Release 0.1.0 had stored a label or a property name of over 256 characters. `export` succeeded, and `import --from` failed
with "A name may have at most 256 characters", without saying which.

**Cause.** The export checked its files against the import's limits, but not its names.

**Fix.** Before it writes its manifest, the export asks `NameLimits` whether an empty database could make the names that it has written. That
covers their number too, which 0.1.0 did not limit either. The message now quotes the start of a long name.

**What was not done.** An import could have been let past the limits, but every process holds all names, and that is what they protect.

**Cost.** Such a graph cannot be exported until its names are changed. It can still be backed up.

**Later.** [Such a graph now exports and imports](export-drops-the-schema.md), and this check and its test are gone.
