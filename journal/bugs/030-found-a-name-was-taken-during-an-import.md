# An import failed at its last step because a client had taken a name

**Found by** a tester of the fixes (a model). No release has it.

**How it showed.** During `import --from`, a client created an index with the name of one of the export's constraints. The import failed with
"already exists" and loaded nothing, though a name that is taken should get a number.

**Cause.** The constraints are [hidden until the end](030-b8-an-import-took-back-its-schema.md), and so reserve no name. The import planned
a free name again, but a constraint is published under the name that it was declared with.

**Fix.** The import compares the names behind its fence, and again at each try to publish them, once all uploads have ended. If one has to change, it
[starts again](030-e3-imports-failed-on-a-changing-schema.md), as for other changes of the schema. Publishing under a new name would save that
reading, but needs a new format, and so would not work before `admin finalize`.

**Cost.** A second reading of the files when it happens.

**A gap in the first fix.** It compared the names before the last uploads had ended, and published inside the commit, from where the other parts of an import
cannot be called back. Publishing is now a step of its own. A key's name had the same race, and is simply chosen again.

**Test.** `RivalImportTest.aConstraintWhoseNameAClientTakesGetsANumber`, at both steps. Both failed without the fix, and so did `evenJustBeforeItIsPublished` and `soDoesAKey`.
