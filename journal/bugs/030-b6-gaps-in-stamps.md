# Projections still confused a vertex with a deleted one's successor

**Found by** the second tester of connectors, a model, in [the fix of B6](030-b6-algorithms-differed-from-gds.md).

**Two graphs in one statement.** `gds.util.asNode` judged every id by the latest algorithm's graph. So it gave null for a living vertex of a
fresh graph, where 0.3.0 had been right. It now goes by the graphs whose ids the statement reads. An id is a plain integer, so if two of those
disagree about it, nothing says which vertex is meant, and the call fails.

**A graph of a checkpoint.** Stamps began with the first projection, so a key that had been freed and taken again before that had none on
either side, and `write` reached the new vertex. Stamps now begin when a key is first freed. That replaces the narrower rule for a transaction
that uses its own freed key.

**Cost.** A cluster that has ever deleted a vertex with a key stores a number in each later one. That first delete takes one more round
to the directory.

**What stays.** A key that 0.3.0 freed and gave out again left no trace. A graph of a checkpoint from before that cannot tell the two vertices apart.

**Tests.** `CheckpointTest.itsProjectionWritesNothingToAVertexThatHasSinceTakenAKey`, and three lines of `known-answers.txt`.
