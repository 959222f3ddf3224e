# A killed restore could not always be finished

**Found by** the author of [the first fix](030-a8-restores-that-failed-or-chose-wrongly.md), and by the tester of upgrades (both models).

| The next run said | Cause |
|---|---|
| "That schema has changed since" | A constraint's build, or a staged delete, had come with the schema and ended on the empty graph |
| "A vertex with one of these labels is being deleted" | No proxy had ended that delete, and its lock kept the fence out. The new test found this |
| "The cluster has been written to" | `--to-time latest` now meant a later version than the mark named |

**Fix.** The next run no longer makes do with the catalog that is there. It replaces it (`AdoptAgain`, from level 2), so builds and locks start
over, and `latest` means what it says. Names must keep their tokens, which nodes and proxies hold. Each mark lists what its catalog declared,
so a user's new index is still told from one that the source has dropped since. If the graph was attached, a copy of `latest` keeps it and
reports its time.

**What lost.** Accepting the finished build would leave a ready constraint with no entries. Going back to the marked version would, in place,
stop the source and drop its later writes.

**Cost.** A cluster at level 1 needs `admin finalize` before such a run. If the backup has users, they replace the cluster's once more.

**The fix had a bug**, which its tester (a model) found. `latest` also kept the graph of a killed restore of an old checkpoint, and exited with 0.
The mark now says whether its run had asked for `latest`. `RestoreTest` has that case too, which failed before.

**Also.** A bucket whose only backup was unfinished was said to hold no history, with advice to check its name. The message now names the backup as
unfinished.

**Tests.** Six cases of `RestoreTest` failed before. The one for a staged delete has its lock, and no half-deleted vertex. The tester's script,
which kills a real restore of `latest`, passes.
