# A whole float that is written as a key comes back as an integer

**Found by** independent testing of Cypher (a model). Every release does it.

**How it showed.** With a key on `amount`, `CREATE (p:Price {amount: 11.0}) RETURN p.amount / 2` gives 5. Neo4j gives 5.5. The manual said that a
key must be an integer or a string, and only that a *lookup* of `1.0` finds `1`.

**Cause.** A key is not stored as a property. It is the vertex's id, an integer or a string, and a whole float is converted to it.

**Why it stays.** Neither other outcome is open:

- Refusing the write would break every JavaScript program that passes a plain number as a key, since that driver sends all numbers as floats.
- Keeping the float would change what those programs read back, and a key would be an integer in some vertices of a label and a float in
  others. It would need a hidden flag in the row. An edge half holds only the far end's id, so each `b.id` after a hop would then cost a read of
  `b`, for every label with a key. Neo4j does not keep the two apart either: it returns `3.0` for a vertex that was stored with `3`, when that
  is sought with `3.0`.

So the behaviour is unchanged, and the manual now says exactly what is stored.

**Test.** "A whole float that is written as a key" in `known-answers.txt` pins it.
