# A byte array did not equal a list of its bytes

**Found by** independent testing of Cypher (a model), against Neo4j.

**How it showed.** `$bytes = [1, 3]` was false, and `MATCH (k:K) WHERE k.id IN $bytes` was a type error. Asking Neo4j showed that the two are one
value everywhere: in `<`, `ORDER BY`, `DISTINCT`, type tests, indexes and unique constraints.

**Cause.** An [earlier fix](b12-separate-mistakes-in-cypher.md) taught only operators and functions. It stopped at equality, since stored
indexes and unique entries hash and sort the two forms differently, and took that to need two new formats.

**Fix.** Equality, order and grouping treat a byte array as a list. No format changes, because a value has at most two forms:

- An index keeps its stored order, with all lists before all byte arrays. An equality looks up both forms. A list or a byte array is no
  bound of a range, and no cutoff of an `ORDER BY ... LIMIT` among others of its kind.
- A unique value keeps its one entry. Writers, builds, lookups and imports also read the entries of its other forms. Two writers of different
  forms write different entries, so each also holds a name that all forms share, and they conflict.

A new hash for new constraints was rejected: it would have left every existing constraint wrong. A list and an equal byte array that an earlier
release let in both stay, and a lookup finds both.

**Cost.** A range or an order over indexed lists or byte arrays reads all of them. Writing a unique byte array, or a unique list of integers
from -128 to 127, reads one more entry and holds a name in one more partition. One vertex's values for a constraint may include at most ten such.
Not measured.

**Tests.** `ByteArraysTest`, `ByteListIndexTest` and `UniqueImportTest.aListRepeatsAByteArrayThatEqualsIt`.
