# `take-bucket` chose a tenure that was taken

**Found by** reading the code in independent testing of the operator's tools (a model), and then shown on real processes.

**How it showed.** One copy of a cluster had taken the bucket. The marker was lost, and another copy ran `take-bucket --unmarked`. The first
copy's nodes did not stop, though the command promises it.

**Cause.** The next tenure was chosen from the markers alone. With the marker lost, or set back by a late write, that was the holder's own
tenure or an earlier one. The holder stops only for a later one.

**Fix.** The command also lists the deeds and stamps, which are named by their tenure and never overwritten, and goes past the latest.

**Cost.** One listing on each endpoint in each hand-over.

**Tests.** `HandOverTest`.
