# A slow `take-bucket` succeeded, and left flushes suspended

**Found by** seed 31 of `SharedBucketsTest`, whose takeover had the command's steps. It showed once more in several hundred takeovers of a simulated cluster. It was not run on real processes.

**How it showed.** After the takeover, every node called the bucket "an old copy", and suspended flushes, merges and deletes. The marker had serial 203, and the directory 205.

**Cause.** The command works out the next owner record from the one that it read at its start. A healthy cluster goes on renewing until the new markers arrive.
The directory adds one to its own serial, so after two renewals, which take over 10 s, the markers were two behind.

**Fix.** After its wait, the command judges the markers by the directory's present record, and writes them again if they fail.

**A wrong lead.** Six other seeds of that run lost their first nine vertices. The test had destroyed the disks before the archive had that write, which a rebuild may lose.

**Test.** `HandOverTest.renewalsBeforeASlowCommandsMarkersDoNotOutdateThem`.
