# id() was an invertible hash

**Found by** the audit of the journal and docs (a model).

**How it showed.** Whoever could choose a string key could give its vertex the `id()` of another. Once the first was deleted, a repeated
`MATCH (u) WHERE id(u) = $id DETACH DELETE u` deleted the second.

**Cause.** The id reused the hash that places a vertex, which is fast and can be inverted. The check for shared ids sees only the vertices
whose ids one statement computes.

**Fix.** A hashed id is 52 bits of SHA-256 over a secret and the element id. The first leader to find no secret in the catalog logs one with
its first entry. Backups hold it, and a restore adopts it. The placement hash is stored format, and stays.

Making the secret on first use was rejected, since a backup taken before that would restore with other ids. An unkeyed digest would not do
either: the pair of keys in `IdsTest`, which share an id under the test's secret of 0, took under a minute to find. The secret does not come
from the loop's generator, whose state follows from the cluster's id.

Twins by chance remain, about 110 pairs in a billion vertices, and so does the check for them.

**Cost.** Hashed ids change once, at the upgrade. Each takes a digest to compute. Not measured.

**Tests.** `IdsTest` and `IdSecretTest`. The test of shared ids used to build its twins by inverting the hash, and now uses the found pair.
