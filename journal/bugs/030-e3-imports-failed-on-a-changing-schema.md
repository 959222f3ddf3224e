# An import of valid files failed because the schema was changing

**Found by** earlier testers (models). This journal had both as left open.

| How it showed, on real processes | Cause |
|---|---|
| An import of a million rows failed, since a statement in batches began to give vertices hidden numbers meanwhile. The message blamed such a statement whatever had begun that | Rows that were read under an outdated catalog ended the import |
| An import was refused for repeating a value of a constraint whose build failed moments later | An unfinished constraint counted as one that holds |

**Fix.** An import is replayed, as a write is. `Readings` reads the files again if constraints or hidden numbers have changed behind the fence, up to five
times. If rows break only unfinished constraints, it opens its fence, without which the build could not go on, and waits for one to hold or all to go.
The parts of a shared import decide this together. A retention or cutoff that is set meanwhile still fails the import, since a second reading
could drop its edges as late.

**Cost.** The time of another reading. A refusal by an unfinished constraint comes only when its build ends. Shared imports have two more exchanges.

**Tests.** `StampedImportTest` and `UniqueImportTest` used to require the first failure, and now require the rows. The latter has the second too.
A script showed both on real processes before the change, and neither after.

## Reports that needed no change

| Report | Finding |
|---|---|
| An index that was created empty is "selective" for good | That only makes commits list its values, and a locator may name any number of partitions. Filled with one value, such an index counted all 1,005,000 vertices. The cost of the listing is still unmeasured |
| A type cannot both expire and have a unique constraint | Expiry writes nothing, so entries would keep values taken (U9). It is a stated limit with its own error. Not run again |
| Copying all properties of a vertex with an old empty name fails | [By design](empty-property-name.md): the name may not be written, and dropping it would lose a value. Not run again |
