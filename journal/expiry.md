# Expiry

At 300,000 writes a second, 3 trillion edges are four or five months of data, so edges must leave as fast as they come. Deleting them would double the writes.
Nothing in this entry was timed.

## Where the cutoff lives

| Option | Why, or why not |
|---|---|
| Each node compares with its own clock | Two replicas, or an edge's two halves, would disagree |
| Each node looks the cutoff up for the read's version | A node's catalog may be behind the reader's, and an early read has no version yet |
| The catalog holds it, and each read carries it | Built. The version's tick already brings the catalog. Short writes and early reads already start again when the catalog has changed, so they needed no new rule |

The price is that every move replans statements and sends the catalog to every process. So a retention moves in steps of a thousandth of its length, and at most every
second.

A merge needs the cutoff as of its partition's last flush, which may be seconds or days old. Keeping the last few steps would starve a partition that flushes more
seldom than that, so the catalog keeps two for each doubling of age: twenty for a thousand steps.

We first planned one cutoff for both kinds of time, with datetimes as seconds. With integers in milliseconds, that would have expired every datetime. There are two.

## What time it is

| Option | Why, or why not |
|---|---|
| The latest time in the data | One edge in milliseconds would expire everything, and nothing would expire once writes stop |
| The earlier of the data's time and the clock | Applications on the same machines stamp edges by the same wrong clock |
| Only monotonic time since the declaration | Never early, but every election and outage is lost for good, so a short retention would drift visibly |
| Each member counts monotonic time from its own start, and a quorum must agree | Built. A jump is ignored by every running member, and an outage is made up |

That left a majority that starts with wrong clocks, which no member can tell from an outage. So an outage is now made up only
[if some process has timed it](bugs/a14-clocks-without-a-witness.md). Beyond a day the directory believes neither, and waits for an
operator. The likelier mistake is a wrong unit, so a retention that would expire every edge at once is refused.

The benchmark's graph runs thousands of times faster than the clock, which is why `expireBefore` exists beside retentions.

## Reads

Expiry is not an ordinary filter, since one hop can follow several types, and an edge with no time must pass. We first let a footer's bounds rule out a whole segment,
as filters do. But those bounds also stand for rows that lack the property. Only a long list's groups and single chunks say that *every* row has it, so only they are
skipped.

A degree was rows minus tombstones. A tombstone does not say when its edge was made, and a merge may have dropped that edge, so this no longer works. Instead a count
takes a group's size whenever the group's bounds pass every test and nothing newer has a tombstone. That also serves counts with a time window.
