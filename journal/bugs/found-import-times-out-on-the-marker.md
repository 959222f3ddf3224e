# An import could not read the bucket's marker while another filled the link

**Found by** running again the script for imports that take turns, at 31e400b5.

**How it showed.** With the bucket capped at 1 MB/s, a second import failed after 45 s with "cannot read the bucket's marker", while the first uploaded for 66 s.
Nothing was loaded, and it said so. It should have waited its turn.

**Cause.** By reading, there were two. Each reading of the marker had 4 s, however often it was repeated, so a link with a longer queue never passed one. And the local service let each
upload put up to a megabyte in the capped link's queue at a time, though its downloads cross in slices so that small requests get through.

**Fix.** A command's reading has as long again as has passed, within the same half minute. The service stops reading an upload as soon as that is 10 ms ahead of the link.
The script passes with both. Neither was tried alone.

**Cost.** None that is known.

**Test.** `BucketProofTest.aReadingThatQueuesBehindOthersUploadsIsGivenLonger`. The service's half has only the script.
