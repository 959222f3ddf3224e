# Import loaded part of a damaged `.csv.gz`, and succeeded

**Found by** independent testing of the operator's tools (a model).

**How it showed.** A gzip file of three members had a flipped bit in the second's header, or was cut there, or had plain rows appended.
The import loaded the first member's 1,000 rows of 3,000, and exited with 0.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read a further member's header for the end of the file.

**Fix.** Apache Commons Compress reads the file, and fails on anything after a member that is not another whole member. Comparing the file's
position with its size would not have done, since the stream reads ahead.

**Cost.** Two more jars in the release. A file padded with zeros after its last member is refused too. Speed was not measured.

**Tests.** `everyMemberOfAGzipFileMustBeWhole` in `UnchangedValuesTest`.

**A regression, since fixed.** Independent testing of the fix (a model) found that a file that was cut short was refused with "cannot read FILE:
null", since the library's `EOFException` has no message. It now says that the file is cut short (`FileFormsTest.readsGzipAndNoticesIfItIsCutShort`).

**A second one, since fixed.** Independent testing of the fix (a model) saw a file that lacks only its last byte refused with the library's "Skip
count must be non-negative", in 3 of about 35 tries. A second worker read on after the first had failed, and its failure was sometimes reported
first. A file is now read no further once it has failed, and every failure to open, read or checksum an input goes through
`InputFile.unreadable`, which names it (`FileQueueTest`).
