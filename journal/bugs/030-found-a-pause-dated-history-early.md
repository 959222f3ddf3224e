# A pause dated history early

**Found by** the testers of history and of recovery (models).

**How it showed.** With a directory of one member, one epoch in ten pauses of 6 s was dated 5 s early. A restore to a time could so hold later
writes. Another 30 pauses of 2.9 s gave two such epochs, and 28 of 4.5 s gave none.

**Cause.** The leader held its own clock to within 2 s of the others' last reports, which after a pause are as old as the pause. Also, a
checkpoint was dated when it was asked for, though its entry takes writes until a round begins.

**Fix.** The upper bound is counted on by the monotonic clock from the freshest report, and a command is dated as its entry closes (A14).
Refreshing the reports first would not do, since those that waited in a socket look new.

**Not covered.** Dates that are stored cannot be told from right ones, and age out with the history. A sleep that also stops the monotonic
clock needed [a fix of its own](030-found-a-sleep-dated-history-early.md).

**Tests.** `HistoryTimeTest`, with the variant A14, and `DatedCommandTest`.
