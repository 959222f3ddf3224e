# `erase` said that nothing was left in a store that keeps deleted objects

**Found by** reading Google Cloud Storage's documentation against the code (a model). It was not run against that store.

**How it showed.** `admin erase` ended with "Nothing that was deleted or overwritten ... is left in the bucket". That store has soft delete by
default, so every object stays restorable for a week. Versioning, object lock, replication and interrupted multipart uploads keep bytes too.

**Cause.** The command took a successful DELETE for the end of an object.

**Fix.** When all else is done, the primary of partition 0 asks every endpoint (`ResidueSurvey`, X5). A node asks, since the command has no
credentials. What the store says that it keeps fails the command. What it refuses to tell, or cannot be asked, is printed. The old sentence is left
only for the local service, which now answers the same four questions.

| Idea | Why not |
|---|---|
| Ask for the soft-delete policy | The references that were searched show it in Google's JSON API, and nothing like it in the S3-compatible one |
| Recognise Google's store by a response header | Other stores may have the same feature, so the sentence is printed for every foreign store, and names that one |
| With versioning on, fail only if a listing shows old versions | A store that answers that listing in another shape would look empty. The listing decides only for suspended versioning |
| Take `x-amz-version-id` on an object for versioning, which needs no permission | Nothing says that a store without versioning leaves it out. A refusal is reported instead |
| Delete old versions, or abort unfinished uploads | The first removes a safety net that the operator chose. The second would break a running import |
| Fail whenever the store does not tell | The documented credentials allow none of these questions, and soft delete can never be asked about. The command would always fail |

**Cost.** Four requests to each endpoint, and a listing of versions if versioning is suspended. A script that erases in a versioned bucket now gets exit code 1.

**Tests.** `ResidueSurveyTest` on mocks, `MinioTest` with real versioning, `S3BlobStoreTest`, `ErasureTest` and `EraseCommandTest`.
