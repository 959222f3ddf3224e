# A slow write never commits while its node is short of memory

**Found by** independent testing under load, as a suspicion, and shown in the simulator (models).

**How it shows.** A write of six seconds fails as retryable, with "version is too old", on every replay, while other writes keep filling its node's memory.

**Cause.** A primary checks conflicts from memory, so it refuses a snapshot that a flush has passed (W2). When writes are about to be refused for lack of memory,
a flush passes any snapshot that is two seconds old (F1).

**Still open, and not attempted.** The starved write could hold flushes back for one replay, by an early prepare, but then all other writes to those nodes would be
refused meanwhile. Nothing is lost.

**Test.** `SlowWriteBesideFlushesTest`, which is expected to fail.
