# A constraint was refused beside its label's first use

**Found by** an independent checker of the promises under faults (written by a model), in its scenario of fresh names.

**How it showed.** A healed cluster refused `CREATE CONSTRAINT` as retryable: "The proxy's session expired, or the label came into use,
during the schema change". It did so on release 0.2.0, and for 6 of 1,352 requests after the fix of [A6](a6-plans-follow-the-catalog.md),
which had cured that scenario's other failure.

**Cause.** A key's declaration fences its label and each label that carries it as a second label. A fence stops writes, but not new names.
If another statement made a new mark meanwhile, the directory rightly refused the incomplete fence, and the proxy passed that on.

**Fix.** `SchemaChanges` starts again if the label has gained a mark. It then finds the label in use and makes an ordinary constraint, or
fences the new carrier too. Marks are limited and never removed, so this ends. A refusal for an expired session still reaches the client.

**Cost.** One more read of the catalog after such a refusal. Not measured.

**Test.** `KeyBesideFirstUseTest` shifts the first use across the declaration in 60 steps of simulated time. It met the refusal before the fix.
