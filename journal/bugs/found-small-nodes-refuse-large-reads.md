# Small nodes refuse a read that is within the stated limits

**Found by** a reading of the manual against the code (a model).

**How it showed.** With `--memory 128m`, a read with an `IN` list of 18.5 MB was refused with `LimitExceeded`, and told to raise `--memory`. With `1g` it ran.
The manual allowed 64 MiB, whatever the nodes' memory.

**Cause.** A request is copied several times on its way through a node, so one may take only a sixteenth of `--memory`, and from 17 to 64 MiB
(`NodeSettings.requestBytes`). Release 0.2.0 has the same bound. No page stated it.

**What was done.** The bound stays, since it keeps a request from running a small node out of heap. The manual now states it. The code is unchanged, so
there is no new test.
