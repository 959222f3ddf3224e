# A wide update starved, and kept its rivals waiting in vain

**Found by** independent testing under load (a model), and at the same time by our own trial of large updates.

**How it showed.** An update of 60,000 vertices took a second alone. Beside 50 writes a second of random ones it always failed after 20 s, as in release 0.2.0. What was new is that
some of those writes waited for 10 s, where none had taken over 0.2 s.

**Cause.** A [reservation](d8-starved-writers.md) names at most 4,096 rows at a time, so each loss added only the refused round's. The rest stayed open, and what was reserved stayed so through replay after replay. A delete closes at most as many vertices.

**Fix.** If it loses on further rows while it holds that many, it lets those who wait go first, and then reserves its labels: their rows, their edges, or for a delete all writes. Those are three
digests that no hash is likely to give, so nothing stored has changed. It tries rows first, since one busy row is the usual case, and a label may have far more writers than the update has rivals.

Our first fix made this a stated limit, with an error that is not retryable. That was honest, but left the rivals waiting in vain, and was dropped before it landed.

**Cost.** All writers of such a label's rows, new vertices included, wait for one replay, up to 10 s. Not measured.

**Tests.** `WideUpdateTest`, with the broken rule I4b.
