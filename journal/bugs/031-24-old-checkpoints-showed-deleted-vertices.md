# Old checkpoints showed hidden vertices that had been deleted

**How it showed.** Release 0.3.0 recorded no last labels. A vertex that it hid and then deleted showed at a checkpoint from before it was hidden.

**Fix.** Where second labels decide what a user sees, a checkpoint of format level 1 is refused (K13). Other labels and other users read it as before. Only the
checkpoint's description has its level, so the proxy asks a node, and remembers the least version that is past level 1.

| What lost | Why |
|---|---|
| Hiding or refusing a vertex that is gone and has no record | One that was deleted before its label's first mark has none either. And a key may have been created again |
| Keeping each checkpoint's level in the directory | It is not known there for the checkpoints that exist, and refusing those of level 2 would break sound reads |

**Cost.** A listing and a read of the bucket, once for each proxy loop and older checkpoint, and only for such users.

**What stays.** The question is a new message, so the refusal begins at `admin finalize`. A description has the level at which it was written, so a checkpoint that was
being taken during the rise to level 2 counts as sound.

**Tests.** `LastLabelsTest`, with the variant K13c. Its earlier case deleted a record by hand in a cluster of the newest level, which no release does. Not checked: a
cluster that release 0.3.0 itself wrote.
