# A column that a join repeats became both ends of every edge

**Found by** a tester of the fixes (a model). No release has it.

**How it showed.** An edge file headed `person_id,friend_id,person_id,name`, as `SELECT *` of a join writes it, loaded every edge as a loop
and exited with 0.

**Cause.** [The fix](030-a12-import-decided-on-too-little.md) for LDBC's `Person.id|Person.id` took any two columns with the label's name for
the ends. A flag that named only one end found the other in the same way, which the report had not seen.

**Fix.** Both ways now ask `EndColumns.requireNoJoin`. Beside other columns, two of one name are the ends only if no other is an id, and some
row of the first chunk has different values in them. Names alone would miss `person_id,knows,person_id`. Requiring neighbours, as LDBC's are,
would miss `friend_id,person_id,person_id`. An empty cell is no difference, since an outer join leaves those.

**Cost.** A file with equal headings needs the name given for both ends if it has a further id, or starts with nothing but loops.

**Test.** `DoubtfulColumnsTest.aColumnThatAJoinRepeatsIsNotBothEnds`. All seven cases failed without the fix.
