# A command confirmed a constraint or an index that it did not make

**Found by** the tester of applications, and the import's case by the tester of leads.

**How it showed.** `IF NOT EXISTS ... IS KEY` succeeded over `IS UNIQUE`, and made nothing. So did any rule that asked for the name `Payment_ref`, which an unnamed constraint had
been given. A name that was merely taken got the code that says "this very rule exists". `import --from` left an export's `IS KEY` out over the cluster's `IS UNIQUE`.

**Cause.** "Leaves no room for it" was taken for "is the same", in each command separately. Indexes went by the directory's one error code.

**Fix.** `ExistingRules` judges every `CREATE CONSTRAINT` and `CREATE INDEX`, and gives Neo4j's five codes. `IF NOT EXISTS` passes over the same rule, a key that is at least as strict,
or a name that a user gave, and says so in a notification. Another type or analyzer is a conflict. The directory's refusals only cause a replay, so the new codes are never
sent between processes. Generated names end in a hash, and take a number if they are taken all the same. An import adds `IS NOT NULL` for the rest of an `IS KEY`, and stops at
another type or analyzer.

| Decision | Why |
|---|---|
| `IS UNIQUE` is passed over if the property is a key, where Neo4j refuses | The manual has users declare keys, after which their libraries ask for `IS UNIQUE` at each start |
| `IS KEY` is passed over if an import made the key | It refuses the same writes. It has no rule of existence after `releaseKey`, as `SHOW CONSTRAINTS` says |
| A stored name such as `Payment_ref` is a clash, even under `IF NOT EXISTS` | Nothing tells whether it was generated. Renaming it would break scripts that drop it |
| The old names were not kept for new constraints | A script that works on Neo4j would be refused, and its `DROP CONSTRAINT Payment_ref IF EXISTS` would drop another rule |

**Cost.** A script that relies on a generated name must give that name.

**Tests.** `ExistingRulesTest` and `SchemaPlannerTest`.
