# A failed `CREATE CONSTRAINT` named no duplicates

**How it showed.** A client that waited for a build was told only "dropped while it was being built, or another proxy found duplicates". That happened if a second
waiting client's proxy found them, if a background pass found them just as the client joined, or, which was not listed, if its own proxy was paused for long enough to lose its session.

**Cause.** Only the finder knew the example, and it is users' data, so neither the directory's log nor the status may carry it.

**Fix (U5).** The finder remembers its message for a minute, from before it drops the constraint. A client whose constraint has gone asks its own proxy, and from level 3
all others, by the mail that `TERMINATE` uses, which is not logged. It asks again while one is silent. So one rule covers every way to miss the find.

| Option that lost | Why |
|---|---|
| Repeat the build once, as the triage proposed | The waiting proxy cannot tell a find from `DROP CONSTRAINT`, so a drop would no longer stop the build. It also takes as long again, and names nothing if the duplicates have gone since |
| A hidden build, only to find an example | The same wait, during which it holds up the writes that break it |
| A list of waiting sessions in the catalog, of which the last drops | A new stored format. A paused waiter loses its place with its session |
| Log the example with the drop | Erasure could not reach it |

**Cost.** One round of mail after a failure. A wait that `DROP CONSTRAINT` ended can last up to 20 s longer while some proxy is silent. An example stays in one proxy's
memory for a minute, also after `admin erase`.

**What stays.** The general message remains if the finder's process ends between its drop and the question, and between proxies before `admin finalize`.

**Tests.** In `UniqueRaceTest`, `duplicatesAreNamedToEachOfTwoClientsThatWait` and `andToOneThatWasPausedMeanwhileThoughTheyHaveGoneSince` failed before, and
`aDropEndsTheWaitAndTheBuild` guards against the first option. The broken rule is U5w.

**Not checked.** The outside checker's run that once met this was not repeated.
