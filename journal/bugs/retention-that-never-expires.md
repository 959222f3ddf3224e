# A retention that could never expire anything was accepted

**Found by** testing of 22c4b910 (a model).

**How it showed.** `setRetention` returned normally on a type whose times were dates, localdatetimes, floats with a fraction, strings, or
milliseconds under the default unit, and then kept every edge for ever. `status` said nothing.

**Cause.** A type had a cutoff for integers and one for datetimes. The only check of the stored times asked whether *every* edge would
expire. One edge with no time defeated even that, so seconds under a unit of milliseconds could all be lost.

## What expires

Dates, localdatetimes and all finite floats now do. Strings do not: their formats and zones would have to be guessed, and a wrong guess
deletes. A time without a zone is in UTC, as for `datetime(...)`. Taking the latest zone on earth would never be early, but a retention of an
hour would then last thirteen. A date counts as its last moment, or a retention of an hour would refuse today's date.

An upgrade must delete nothing new. None of the losing designs was built.

| Design | Why, or why not |
|---|---|
| Another flag beside the one for whole floats | When it is turned on, the kinds that were kept inherit the type's old cutoff. A retention of a hundred years would delete last year's dates, because of an `expireBefore` that was never asked of them |
| A cutoff for each of six kinds | Built. A kind begins with the cutoff of the call that first covers it. The kinds that have an entry are those that `expireBefore` goes on covering, so a nightly job deletes what it did before. It also holds [a cutoff's fraction](found-cutoff-drops-its-fraction.md) |

The directory sees no edges, so `status` lists every earlier retention with the kinds that it keeps, whether or not any edge has one. That
asks for one needless call on a healthy type. The call is also what checks the stored times, and turns on the refusal of
[late edges](late-edges-vanished.md).

## What is refused

The years 2001 to 2096 span a factor of four as numbers, and the units differ by a thousand. So a number in that range shows its unit, and
no clock is needed. We first meant to refuse only those, and a type whose times all lie far ahead. But 946684800000, the year 2000 in
milliseconds, is in no such range, and a retention on an empty type has nothing to look at. So any number after the year 9999 is a misfit
too, and one function judges stored, written and imported times.

| How many misfits refuse a retention | Why, or why not |
|---|---|
| All | A million edges in milliseconds would pass beside one in seconds |
| Most | It takes a count of the type, and the minority in a coarser unit is lost |
| Any, unless `allowOtherTimes` is given | Built. A type that uses a far time to mean "for ever" needs the option |

Proving that no edge has a string would read the whole type within one statement. So 10,000 times are judged. If there are more, and they
include numbers, each other unit's range is also searched, since a miss there loses an edge. Segments' bounds can rule that out for
integers, but not for floats. With a million edges of either, the call completed. It was not timed.

`expireBefore` has no unit, and its numbers may be batches or serials. It is refused only if no time shares its scale, or if the sampled
times show a unit and the cutoff is in another. It is called every few seconds, so only a type's first cutoff and a sixteenfold leap read any edges. Checking each
call would also refuse a working job once its own kind of time had all expired. The largest integer still expires every number.

**Tests.** `RetentionFitTest`, `EarlierExpiryTest`, and `RetentionTest.statusSaysWhatOneKeepsUntilItIsSetAgain`. Our first test of the
search beyond the sample passed without the search: its stray edge shared a vertex with the rest, and was sampled. It now has a vertex of its
own, on either side of them. We also upgraded a cluster of 22c4b910 with a retention on dates, localdatetimes and fractions, and one on
milliseconds. It kept the same six edges, and `status` named both types. Set again, the first dropped its three old edges, and the second
was refused until it was given the unit.
