# One node's flag deleted the cluster's history

**How it showed.** One node of three was restarted with `--history 0s`. Within 30 s the whole history was gone, and `status` said "Serving".
A short `--erase-within` dropped named checkpoints likewise, and a long one put off the erasure of that node's partitions.

**Cause.** Whichever node led partition 0 dropped checkpoints by its own flags, and every node purged by its own. The manual asked for the same flags
everywhere, and nothing checked.

## The fix

`ClusterSettings` is in the directory's log from format level 3 (K15). `admin settings` changes it, `status` shows it, and every update brings it to
the nodes. Flags only propose the first settings.

| Question | Chosen | What lost, and why |
|---|---|---|
| A node whose flag differs | It runs, and the flag is ignored. Its log, `status` and `up` say so | Refusing it. After `admin settings` every node's flag differs, so the next power cut would keep the whole cluster down |
| The first settings | The longest of each among the live nodes' offers and what the log shows. No flag offers the default, as before | The first node's: a race, which at `admin finalize` could delete history. Flags of the directory: the documented ones belong to `storage` |
| Before `admin finalize` | Nothing new can be logged, but the log has each scheduled checkpoint's life and the longest life. The coordinator works the settings back from those, and its flags may only lengthen them | Keeping each checkpoint for its own logged life. New ones would still follow the wrong flag, so the history would be gone a day later |
| `up --history` on an existing cluster | Ignored, with a message. `up` forgets the saved flags once the cluster has settings | Applying it. A start script with an old value would delete history, which is this bug again |
| A restore | The new cluster keeps its own settings | Bringing the source's back, which would override flags that were given a minute before |

A rebuild keeps the directory, and so the settings. Its checkpoint is logged with the longest life, so working back passes over it.

**A relative.** Shortening the history from 30 days to one dropped the last old checkpoint as soon as a new one was ready, and left seconds of history.
Such a checkpoint now stays until the next is as old as the history is long.

## The other flags

Every flag and environment variable of the four roles was read. No other lets one process decide for all.

| Flags | Why they stay |
|---|---|
| `--partitions`, `--expect-nodes`, `--members` | They are logged already |
| `--blob-endpoint`, `--blob-bucket` | The bucket's markers refuse another list |
| `--blob-encryption`, `--blob-kms-key` | The nearest case: a node without them uploads under the bucket's default. They satisfy a bucket's policy, which is what enforces them, and commands need them with no cluster |
| `--transaction-timeout`, `--silence-timeout`, `--allow-origin`, certificates | They concern one proxy's own clients, and may differ on purpose |
| Memory, threads, caches, `--blob-share`, `--relays`, addresses, `KEYSTONE_*` | They concern one process's resources or credentials |

## Cost and tests

About 15 bytes in a heartbeat and 10 in its answer. Before `admin finalize` history cannot be shortened, and purges still go by each node's flag.

`ClusterSettingsTest` and `SettingsTest`. In every run of the simulator, nodes now restart with flags for no history, at both levels. The broken rules
K15a to K15d are the old behaviour. On real processes, a cluster of 0.3.1 with `--history 3d --erase-within 90d` was stopped, and started with this build and
`--history 0s --erase-within 10m`. It kept its checkpoints, and `admin finalize` gave it 3d and 90d. The first version of the working back gave 2 s less than 90d, since lives are logged in whole seconds.

**Not checked.** A rolling upgrade on real processes. The Helm chart, whose `storage.flags` reach the same flags. A node that still runs 0.3.1 deletes by its own flags, which no build can prevent.
