# JSON let in half of a surrogate pair, which was stored as `?`

**Found by** the tester of connectors, a model. Over HTTP, a string that a client had cut inside an emoji was echoed as sent, but stored with
a `?`. It then matched, and deleted, another vertex. `apoc.convert.fromJsonList` did the same over Bolt.

**Cause.** Bolt, literals and keys check that text is well formed. `JsonValues`, which came later, took Jackson's strings as they were, and
JSON's escapes can spell any half.

**Fix.** `JsonValues` refuses such a string or key. A token whose user's name has one is refused too. It costs a pass over each string.
Values that were stored cannot be told from those with a real `?`.

Trying other functions on real processes showed that `apoc.text.split` and `replace` also made halves, with a pattern that matches the empty
string. They now skip a match that starts inside a character, as `split` and `replace` do.

**Tests.** A line of `KnownAnswersTest`, `QueryApiTest.jsonGivesOnlyWholeCharacters` and `badInputGetsAClearError`.
