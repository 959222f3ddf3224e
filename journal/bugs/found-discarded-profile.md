# A PROFILE whose rows were discarded gave no profile

**Found by** independent testing of the clients (a model).

**How it showed.** `session.run("PROFILE ...").consume()` had no profile if the statement only read, and had more rows than one fetch.

**Cause.** A read is cut short once its client discards the rest, and a profile is made at the statement's end.

**Fix.** A profiled statement runs to its end.

**Cost.** Discarding it no longer saves its work.

**Test.** `DiscardedProfileTest`.
