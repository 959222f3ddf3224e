# Uploads passed for done with objects missing

**How it showed.** `bench load` once printed "Loaded" on starved cores, and nodes then got 404s.

**Cause.** `GraphLoader` attached without calling `Uploads.complete`, so it neither waited for its last uploads nor saw them fail. With a store that refuses
the last upload, it succeeded every time.

**Fix.** `complete` returns the only object that can attach. Having `attach` call `complete` would also do, but an import publishes its schema between
the two, and would confirm everything twice. Restores and `admin rebuild`, the other commands that attach uploads, confirm them already.

Two relatives were found by reading:

| | Could it lose data? | Now |
|---|---|---|
| A multipart upload whose completion failed counted as done if any object of that name had its last byte | Only where a name is used twice. The one such caller, which replaces a damaged copy, checked again | The upload reads the object back, and compares each part's CRC and the length. The caller's check is gone |
| A backup moved a misplaced object without checking it, and deleted it if its own endpoint had any object of that name | Yes, the only sound copy | The copy is completed only if a second reading agrees, and the source is deleted only beside equal bytes. If they differ, both stay |

Comparing ETags would save the reading, but they are no checksums under KMS. Checking pages would not cover descriptions and plans.

**Cost.** A move reads its object four times. An upload is read back only after a failed completion. With `--blob-checksum md5`, parts now get a CRC too.

**Tests.** `GraphLoaderTest`, `S3AnswersTest.anEarlierObjectOfItsNameDoesNotPassForAnUpload` and `BucketBackupTest.aMoveKeepsItsSourceUnlessTheCopyEqualsIt` failed first.

**Not checked.** The starved run itself was not repeated. A completion that is lost on a real S3.
