# An update of a busy vertex starved if it also deleted something

**Found by** independent testing under load (a model).

**How it showed.** `MATCH (a:Account) SET a.email = a.email + 'x'` took 0.2 s alone. With a unique `email`, and another proxy writing one of the accounts often, it always failed after 20 s.

**Cause.** A primary refuses all of a partition's changes together, and the proxy guessed which had lost. If any was a delete it [reserved](d8-starved-writers.md) nothing, and
left the matter to the delete's closure. Giving up a unique value deletes its entry.

**Fix.** It leaves out only the rows and edges of the vertices that it deletes.

We also had the primary name the changes that have a rival, in case they lay beyond the 4,096 that can be reserved at once. That was undone: what is refused together is one round, of about 1,500.

**Cost.** A starved statement that deletes also keeps the writers of its other rows waiting. Not measured.

**Tests.** `SlowUpdateTest`.
