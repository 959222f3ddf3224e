# Backups and restores trusted a listing that was already old

**Found by** the tester of operators' tools (a model). The first three rows showed on real processes, and the last was its lead.

| How it showed | Cause | Fix |
|---|---|---|
| A worker of a bucket's first backup was told that its endpoints were wrong | It listed them in turn, and another worker recorded the list in between | Places are judged by a listing that begins after the list has been seen |
| `restore --to-time latest` failed with a bare 404 | A checkpoint was dropped between the listing and the reading | It lists again, unless the same object is missing twice |
| A flipped bit in Tuesday's description blocked the restore of `backup:monday` | Names are inside descriptions, and the search stopped at the first that it could not read | It goes on, unless the damaged one may have that name too. A restore to a time starts from an earlier checkpoint, and says so |
| A pruning deleted the plan of a backup that had just ended, and with it the mark that refuses a cluster which was put back | It had read the descriptions before the checkpoints, so that backup seemed to have neither | It lists the descriptions again afterwards |

Passing over every unreadable description would have been shorter. But `latest` would then restore an older backup in silence, and so
would the name `backup:`, which all unnamed backups share.

**Cost.** One more small listing for each check of the endpoints, and one for each pruning.

**Tests.** Three cases of `BucketBackupTest` and two of `RestoreTest`, which force each order and failed before. `DrillsTest` has got back
its step in which a backup lacks an object. An earlier fix had replaced that with damage, and no other test had the refusal.
