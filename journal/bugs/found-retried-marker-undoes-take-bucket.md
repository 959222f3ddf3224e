# A steward's retried write of the marker undid `take-bucket`

**Found by** independent testing of the operators' tools (a model).

**How it showed.** The original cluster was cut off from the bucket while a steward's write of the marker was out. A copy took the bucket.
When the cut healed, the client's next attempt put the old marker back. The original ran on and deleted objects that the copy needed, and the
copy never flushed again.

**Cause.** A hand-over lived in the one object that is overwritten, the write was tried for two minutes with no new look, and the new holder
took an earlier tenure's marker for a rival's.

**Fix.** A cluster that has taken a bucket also writes a *deed*, a marker named by its tenure. Every reading looks for the next tenure's deed,
which no write of the former holder can touch. An earlier tenure's marker beside a current stamp is a late write, and is mended. A steward's
writes are tried again only after the bucket has been confirmed, like any other, which also keeps a retry from marking a wrong bucket.

**Cost.** One more read in each reading of a marker, and after a hand-over one more write in each renewal.

**Tests.** `LateMarkerTest`, with the broken variant B5a.
