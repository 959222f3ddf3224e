# A command timed out while its catalog was arriving

**Found by** the developer of [the fix for large commands](030-d10-commands-that-gave-up-or-guessed.md) (a model), by reading.

**How it showed.** With a catalog of 1.6 MB, and 0.5 Mbit/s on each connection from the directory, `backup` failed with "Waited 20 s for the
directory to give a version".

**Cause.** Nothing above a connection could see a message before its last byte, so a slow one looked like silence. An operator's call, whose
reply holds the whole image, was also sent again every 100 ms meanwhile, and each repeat asked for another copy.

**Fix.** A connection tells its receiver when more of a large message has come. A command's session then starts its patience again. An
operator's call stops its clock, and is not repeated. Proxies' sessions wait as before, and nothing that is sent has changed.

A later tester (a model) found that `admin rebuild` still gave up after 2 s, since it gets the image by a call about history. Those calls
now heed the signal too, in every process.

**Cost.** That backup now succeeds in 90 s. It is sent about five copies of the catalog, since each call gets one, and the leader repeats a
session's after 10 s (W17).

**Tests.** The cases of `SlowCatalogTest` failed without the fix. `NettyNetworkTest` checks the signal on real sockets. Only `backup` and `admin rebuild` were tried on
real processes.
