# A storage node analysed a long text without a pause

**Found by** reading, when [the proxy's share](030-d1-one-statement-froze-a-proxy.md) was fixed by a model. A value may have 16 MiB.

**Cause.** Jobs pause only between chunks of rows. A read, which indexes the writes that are not flushed, cannot pause at all.

**Fix.** `Postings.Builder` treats a value of over 524,288 characters apart, for text indexes too. A job pauses within it, with an analyzer of its
own, since fibers share a thread's stream. A read gives the row the empty term, which every search finds, and the proxy tests it at its own pace.
No format changes.

**Cost.** Until such a value is flushed, every search of its index sends it to the proxy. Not measured.

**Not done.** The first search after a large write still indexes all its shorter values in one go.

**Test.** `LongTextsTest`, whose four cases fail with the limit lifted. On real processes, a text of 3.6 million characters was found before
and after a checkpoint. How long a node was held up was not measured there.
