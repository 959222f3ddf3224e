# A dropped constraint let two serializable transactions skew

**Found by** the tester of transactions (`finds/040-transactions/dropped-constraint-lets-serializable-writers-skew.js`).

**How it showed.** T1 found no `Person` with an address, and created an `Invite`. The unique constraint on the address was dropped. T2 found no
`Invite`, and created the `Person`. Both committed.

**Cause.** T1 had read only the constraint's entry. Once a constraint is being dropped, writers make no entry, so T2 wrote none of T1's keys.
The leader refuses a certificate from before a change of "what decides where a read looks", but its list had only the constraints' ids, and a
dropped one keeps its id until its entries are gone. The proxy had a second list, for moving a long run to a later snapshot, and that one had
the states.

**Fix.** One record, `ReadSchema`, replaces both lists. The recheck of [D1](041-d1-conflicts-told-of-hidden-writes.md) is its third user.

Indexes and time properties stay out of it. Neither changes an answer, and a writer starved once before when every rise of the fence counted
([serializable.md](../serializable.md)).

**Cost.** A constraint's life now refuses the serializable commits that are under way four times, where it was twice. Each costs one replay.
Nothing that is stored or sent has changed, so the fix holds as soon as the directory's leader runs this release.

**Tests.** `SerializableSchemaTest` runs the pair across six changes of the schema, at seven moments of each, and requires a decision for every
field of `Catalog`. The broken variant W52g is the old rule.
