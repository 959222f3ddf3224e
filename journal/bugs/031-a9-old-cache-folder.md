# `admin erase` overlooked an old cache

**How it showed.** By reading: a node that was restarted with `--disk-cache 0` never opened its `cache` folder, so deleted rows stayed there
while the command said that nothing was left in the disk caches. The manual told operators to delete it.

**Fix.** Such a node empties the folder as it starts, and does not start if it cannot. The folder itself stays, since it may be a mount. Deleting only
during `admin erase` would have missed the deadline that holds without the command.

**Cost.** A node that gets its cache back starts cold.

**Test.** `NodeBlobsTest.aNodeWithNoCacheDeletesItsEarlierOne`. It was not run with a whole cluster.
