# The fault tests hardly changed the catalog beside writes

Neither the simulator nor `verify` found [the write that passed a fence](030-a1-a-write-passed-a-fence.md), or
[the commit that did not own its prepare](030-a4-commit-owns-its-prepare.md). Their writes were rarely open for long, and no transaction
both wrote and changed the catalog.

| Where | What was added |
|---|---|
| The simulator | `Closures` raises the fence several times in one entry, closes a label, and declares and drops a key. `SoundFences` checks each commit against the catalogs since its plan. `Parcels` prepares early, perhaps takes its write back, and then creates a role and changes expiry |
| `verify --catalog` | Writes stay open for a second or two, while retentions, time properties, indexes, constraints and keys come and go. Others raise a cutoff and replace a role. Lookups and scans must find just the parcels that were committed |

Schema commands cannot share a transaction with writes, so those are only run beside each other.

With either fix taken out (the broken rules C5f and W12d), the simulator fails on seed 1. Against 0.3.0, 70 s of `verify --catalog` found the parcels that
had been taken back, and in 7 of 3,027 traces a lookup differed from its scan. Its first version found none of the latter: it set one retention
before each build, and the badges' constraint probably raised the fence in between. Retentions are now set all the time.

Neither test keeps a write open across a staged delete.
