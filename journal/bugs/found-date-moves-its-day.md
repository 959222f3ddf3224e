# A date silently moved its day

**Found by** independent testing of Cypher (a model), against Neo4j.

**How it showed.** `date({date: date('2024-01-31'), month: 2})` gave 29 February, where Neo4j refuses it. Trying its neighbours showed a wrong
date too: 29 February 2024 with `year: 2023, month: 3` gave 28 March, not 29 March. Datetimes and `truncate` did the same.

**Cause.** The fields were set one after another, and `java.time` moves a day that the new year or month lacks to its last.

**Fix.** If no day is given, the old one is set again at the end, which fails if the month lacks it. A new quarter still moves the day, as in
Neo4j.

**Cost.** Statements that relied on the move are refused. Adding a duration of months still moves the day.

**Test.** "A date keeps its day" in `known-answers.txt`.
