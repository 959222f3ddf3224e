# Finds in the operator's tools (0.4.0, 14f4b3d9)

No loss and no wrong answer was found. These refuse valid work, with exit 1 and no harm. None needs a fault. The scripts use `support.js`, beside them.

## 1. export-opens-a-file-for-each-pair-of-labels.js
- Class: PROMISE. import.md, "Export", names only a row's size and width as limits (XP8).
- Seen: 40 vertices with a label each, 12 types and 19,200 edges. `export` fails with "Too many open files" under 16,384 descriptors. So did 60 labels and 20
  types under 20,000. 2 of 2. Control (the same edges under one label): exit 0.
- Cause: `ExportWriter.java:106`. Each thread keeps a file open, until the end, for each type, start's label and end's label, and twice that for mixed keys.
  By reading, a large graph needs that times the cores, so 600 combinations would do on 32 cores.
- Fix: bound the open files, and finish the least recently used. Better, name the ends' labels in cells, so that a type needs one file.

## 2. export-fails-at-names-of-other-rows.js
- Class: PROMISE (XP8). Rare: one label needs over 2^20 characters of property names, such as 6,000 long URIs.
- Seen: 60 vertices of 100 properties each. `export` fails with "the line of Resource ... would be longer than the 1048576 characters". 2 of 2, with one
  writer (`-XX:ActiveProcessorCount=1`). It was not run with more. Control (short names): exit 0.
- Cause: a header keeps the columns of all earlier rows. `PartFiles.java:61` starts a new one when they are too many, but not when they are too long (`:91`).
- Fix: start a new header in both cases.
- The same cause makes sparse properties quadratic, since each new name starts a file that has all earlier columns. Seen once each: 3,000 vertices with a name
  each (73 KiB stored) gave 3,001 files of 50 MB, whose import took 33 s. 12,000 gave 729 MB. Start a new header once most of its columns go unused.

## 3. export-of-a-released-key-is-refused-after-its-schema.js
- Class: PROMISE (XP7). **It has the cause of 040-apps' `import-refuses-neo4js-files-after-the-schema.js`**, here with Keystone's own export. Check that fix with it.
- Seen: two clusters get the same `IS UNIQUE`. A write releases the key in the first. The second, still empty, refuses the export: "gives Person no key".
  `--rename 1=id` and `--skip-schema` fail too. 2 of 2. Control (no release): exit 0.
- Cause: `Labels.java:201`. The export has a bare `:ID`, and the value in a column of its own.
- Fix: take the key from that column, or release a key that yields.

## What held
Each was run once. A dump has all ids, labels and properties, both directions, degrees, counts, the schema, and lookups by index, constraint and edge id.

- The stored clusters 1 and 3: `finalize`, a release of every key, erasure, a rebuild of all partitions, a restore into three times the partitions, export and import.
  The backups of 1, 2 and 4, into 4 and 12 partitions, with releases.
- Export and import of odd keys, names and values, lost labels, labels that differ in case, and released keys, also with `--part`, and into emptied clusters.
- Rows of the full 16 MiB, and a vertex with 180 MB of edges, through export, import, and a restore into more partitions. Only counts and sizes were compared.
- Erasure after a killed `--part` import, a drained node's return, a damaged log, a killed bucket, reads of a checkpoint and the feed, and a killed erasure,
  under churn and writes. Also after both kinds of restore into more partitions. No marker was left in any file.
- Two rounds of two losses each, with writes, cutoffs, an index and a release in the long tail, and three `admin rebuild` at once. The graph was consistent in itself,
  and its restore was equal. It was not compared with a model of the writes.
- A backup during a release and a staged delete, whose restore was killed between the schema and the graph. The second run finished both.
- An export and a backup that were paused for a minute, beside transfers and an erasure. The export started again, and its balances added up.
- Four of seven nodes retired, and then a kill of everything: restart, `maintain`, backup, `take-bucket` and `erase --skip`.

## Not tried
- A rebuild on drained nodes, or during an erasure. An import in a rebuild's tail. Replacing members, or changing their addresses. Backups to a bucket.
- A Parquet export with thousands of labels, which also keeps a writer open for each.
