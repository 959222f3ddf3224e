# Dates and times were built and truncated unlike Neo4j's

**Found by** independent testing of Cypher (a model), which saw the first row. Comparing generated calls with Neo4j found the rest: 268 of the
first 5,000 differed.

| How it showed | Cause | Now |
|---|---|---|
| `date({date: date('2023-01-01'), year: 2021, dayOfWeek: 1})` gave 2021-12-27, not 2020-12-28 | Beside `dayOfWeek`, the year was taken for the week's year | It is that only beside `week` |
| Truncating 23:59:59.999 to `'millisecond'` with `{millisecond: 5}` gave 00:00:00.004, on the same day | Every fraction was added to what was left | Those below the unit are counted within it, and any other replaces the fraction |
| `duration.between()` of a time and a datetime had days | The time borrowed the other's date | It has only seconds |
| It was an hour off from a local time that a zone skips | The time took the zone before months were added | It takes it afterwards |
| In the hour that clocks repeat, a built or truncated datetime had the other offset | Fields were set on a local value, and the source's offset was preferred | They are set one by one on the zoned value. A truncation starts from the earlier offset |
| Week 53 or day 92 of a quarter was refused in a map, where there is none | | It runs on into the next. In a text it is still refused |
| `'2:3'`, `'2'` and `'2021-Q4-9'` were refused | | They are read |
| `datetime({year: 2024, hour: 2})`, `date({datetime: d})`, `time('02:00[UTC]')` and `duration.inDays()` of two times had answers | | They are refused |

Two of Neo4j's answers look like its own slips, and are followed all the same. Truncating the second 02:30 of an autumn night to a minute gives
the first, an hour earlier. And `{millisecond: 0, microsecond: 6}` in a truncation to milliseconds loses the 6.

**Not followed.** Neo4j takes the year 0 for `year: null`, or for `ordinalDay` alone, and Keystone still refuses both. Neo4j scales durations in
floating point, so that a tenth of a month ends in 54.599999999 s. Keystone's decimal 54.6 s is exact, and the two differ by a nanosecond.

**A wrong guess.** Setting the fields in the zone that was asked for moved a local 02:30 to 03:30 on a day that the fields then left. A time that
has no zone gets one last. A second set of 8,000 calls, all on days when clocks change, showed that.

**Cost.** Statements in the last row are now refused, as is an imported `time` that names a zone. None at run time.

**Tests.** `DifferentialTest.datesAndTimesAgreeWithNeo4j`, and three paragraphs of `known-answers.txt`.
