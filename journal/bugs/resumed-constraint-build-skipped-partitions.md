# A resumed build of a constraint skipped partitions

A build's progress is stored in hundredths of the partitions. Two changes altered which partitions a hundredth means, so a build that was
under way could pass over some, and still declare the constraint ready. Their vertices then had no entries: a lookup missed them, and their
values could be repeated. Both were found by reading, before either was released.

| Change | What went wrong | Fix |
|---|---|---|
| Sharing a build among proxies rounded a slice's first partition up, where earlier releases round down | A build that spanned an upgrade, or came in an old backup, skipped one partition. In the test, 15 of 200 vertices had no entry | Round down again |
| A restore can multiply the partitions | With under a hundred partitions most slices are empty, and are done at once. In the wider cluster they hold vertices. In the test, the restored catalog had 99 slices done while a sixteenth of the graph was unread | Every restore starts unfinished builds and clean-ups again. A pass may always be repeated |

Forgetting an earlier release's progress would also have mended the first, and the directory could have reset the slices for the second.
Either would make old log entries replay to another state than a member's snapshot has. So the restore resets them before it sends the catalog.

`UniqueRaceTest` has a test of each, and both failed before the fix. The second checks the restored catalog, and restores no graph.
