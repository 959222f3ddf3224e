# The parts of an import disagreed without noticing

**Found by** the tester of the operator's tools (a model), on 0.3.0.

**Files in different orders.** Two parts that listed eight edge files of one size in different orders, as `ls` does under two locales, loaded
some twice and others never. Both exited with 0 and the right total. Parts compared files only by size and header, and dealt them out by
position. They now also compare a checksum of four stretches of 64 KiB, so all of a file of up to 256 KiB. Whole checksums would have every
machine read everything, and names may rightly differ between machines. A large copy that differs only elsewhere, in no byte of its length, still
passes unless all parts read it. Each of its rows is then loaded once, from one of the copies.

**`admin take-bucket` meanwhile.** Messages' names hold the owner epoch, which only the first part reads again, at its fence. Each then waited for
a name that the other never wrote, with the labels closed. A part whose names have changed now fails, and the others follow. Going on under the
old names was not chosen, since nodes sweep an earlier epoch's objects.

**Cost.** Four short reads of each file, by each part.

**Tests.** Two cases of `SharedImportTest`, which failed before.
