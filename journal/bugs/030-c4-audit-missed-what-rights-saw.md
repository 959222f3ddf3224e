# The audit log missed accesses, and held stored values

**Found by** the tester of rights, a model.

**How it showed.** There was no line for a supernode's delete, a count of edges to an audited key, a unique lookup that found nothing, a
constraint whose failure quoted an audited value, an algorithm over audited weights, or a name without a token. A refused
`SET p:$(p.diagnosis)` logged the diagnosis.

**Cause.** Rights (`Touched`) and the audit (`AuditedAccess`) each worked out for themselves what a read touched, and differently. Neither
knew a constraint's entries. Work done as the system, from a projection, or through `openUnfiltered` passed neither.

**Fix.** `ReadScope` alone interprets a read, and `Clearance.noteRead` and `noteWrite` feed both. Staged deletes, expiry, constraint builds
and algorithms declare their scope before they start, and a statement declares the labels that it matches and the names that have no token.
A refusal is logged without its quoted names.

The two differ in one place, on purpose. A hop to any label counts for rights as a read of every label at once, since an open read keeps
its old filter. The audit waits for its rows, or every hop would meet every rule on a label.

The first version logged a read for `CREATE (c) DELETE c`, which `SharedGraphTest` caught. My guess was the upkeep of a constraint's entries,
which now counts only if the write is refused. The cause was the delete's count of edges to any label, which now counts only if it finds one.

**Cost.** More lines: a count of edges to any label meets every rule on a whole label, and a staged delete every rule on writing a type.
Each read of entries now looks up its constraint's labels. Not measured.

**Test.** `AuditedAccessTest`. All three tests fail on 0.3.0, the first in 11 of its rows. With 50,000 real loops the staged delete took
nearly three minutes in the simulator, so the test forces the stages.

`LimitedUserTest` now also audits a random label, type or property, and denies it in the middle of a generated statement. If that changes
the answer, there must have been a line, an open transaction must fail, and two batches must not differ.
