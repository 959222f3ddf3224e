# An update that passed the row limit was confirmed in a group

**Found by** a reader of the code, and shown on real processes by the tester of leads (`combined-update-passes-the-row-limit.js`).

**How it showed.** An update that is refused alone was confirmed if a later statement of its group shrank the row again. Statements in between read
its value, and the feed gave a row of 25 MB.

**Cause.** Storage measures what it is sent, and a group sends one change for each row.

**Fix (W40).** A group measures each statement's rows before it adds them. One that does not fit leaves, and is refused alone.

**Cost.** Encoding the whole row for each statement would copy a row of 1 MB 512 times. So a row is encoded at its first change, and each later patch
only adds its own size to a bound. The row is encoded again when that bound passes the limit.

**Test.** `FullRowTest.anUpdateThatIsRefusedAloneIsRefusedInAGroup`. The broken variant is W40d.
