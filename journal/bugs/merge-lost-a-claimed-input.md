# A merge went on without one of its inputs

It was never released. The simulator found it an hour after [merges in steps](../merges-in-steps.md) were added: overwritten properties came back.

A flush claims the newest segment, in order to absorb it, and merges are planned without that segment. The claim lasts until the manifest's version rises. So it
outlived a flush that died with its term. Another primary then began a merge that included the segment. When the first node led again, it took the merge up from
the segments that were not claimed, and a later job dropped the one that had been left out.

The guard that had been written faced the other way: a flush may not claim a segment that is in a merge. Claims are one node's memory, and until then nothing that
they protected had outlasted a term.

An unfinished merge now takes its inputs from the manifest alone. Looking for relatives showed a second hole. Edits knew segments by name, and a merge's first job
leaves its inputs' names in place, so a flush could have absorbed one of them. Edits now compare spans too. `MergeStepsTest` has both.
