# A cutoff from before 1972 expired every edge

**How it showed.** 1971 in milliseconds is the year 2969 in seconds. As a first cutoff it expired an edge of 2023 in seconds. A later cutoff did the same, and
one under 16 times the last was not judged at all.

**Cause.** A number was refused for lying in the future only if a retention gave its unit, though the stored times give it too.

**Fix.** A cutoff is refused if it lies in the future in its unit, the type has times in that unit, and none of them has got as far. A cutoff that leaps is judged again at its commit.
`allowOtherTimes` lifts this, and the other comparisons with the stored times.

| Option | Why not |
|---|---|
| Refuse every number that reads as a future time | Numbers need not be times. And `churn`'s clock runs fast, so on a small graph its cutoff passes the present |
| Refuse only if no edge at all would be left | One edge with the year 9999 for "never" would let all the others go |
| Judge only cutoffs that leap | 1600000000 and then 3369600000 is no leap |

**Cost.** A cutoff of a billion or more asks the directory for the time, which is one tick. Only one that passes the present reads edges. `9999999999` for "everything" now needs the option, if
the stored numbers are over ten million. `timestamp()` and the largest integer work as before.

**What is left.** A cutoff in milliseconds from the first three weeks of 1970 is a past time in seconds, and is taken as that.

**Tests.** `RetentionFitTest`. Its two cases that were expected to fail, and six new ones, failed on the old code. A first draft looked only for stored times up to the present, and
missed a type whose only edge was half a second old.
