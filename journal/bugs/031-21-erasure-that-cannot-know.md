# `admin erase` succeeded without knowing

**How it showed.** On any store but the local service, the command printed that it could not know about soft delete, and exited with 0. So it did if
the store refused every question. A script took both for a finished erasure.

**Cause.** S3's API does not show soft delete, and the exit code stood only for "the store admits to nothing".

| Option | Verdict |
|---|---|
| Recognise stores that have no soft delete by their host or `Server` header | A guess, which a gateway defeats, about features that vendors add |
| Ask Google's JSON API | It takes other credentials, and covers one store |
| Fail on anything unknown, unless the operator gives `--vouch-for-store` | Chosen. Exit code 0 then means that the store or the operator has said so. What a store admits to keeping fails even with the flag |

**Cost.** Scripts on such stores need the flag. The erasure's own work is done either way.

**Tests.** `EraseCommandTest`. `ResidueSurveyTest.softDeleteIsKnownToBeOnOrOff` is deleted, since no build could pass it. The flag was not run against a real store.
