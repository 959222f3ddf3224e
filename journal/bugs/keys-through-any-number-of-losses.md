# Keys through any number of losses, and an epoch that arrived after a rebuild

**How it showed.** [The first fix](a-key-outlived-two-losses.md) left two cases that had only been reasoned about, and one open question. All three are real. Each is now a case of `RebuiltTwiceTest`, and failed before this fix.

| Case | On the old code |
|---|---|
| Six losses of four disks in five while the archive stands still, with 200 keys, of which free ones are used again. After each, a key must be used exactly if something of its transaction is left | One of two seeds failed at the fourth loss |
| A transaction with a write and a command is sent just before `admin finalize` ends, and decided after an epoch of level 3. Its record is lost, and then its write | The key was free, though the command stood |
| An epoch's header reaches the bucket after the rebuild, logged or not. Then some partitions are lost again | Edges that the first rebuild had taken back returned, **with one half each** |

**Causes.** A rebuild guessed two things that it had not been told: whose a mended half is, and whether a transaction changed the catalog. It guessed the second from what the directory did not have.

The third case is not about keys. The frontier is moved by a compare-and-set on its old value, and a rebuild leaves that value as it was. So an epoch that had read the lost partitions could still be logged, and the next rebuild
takes the latest header even if it is not. It needs an upload or a coordinator that is held up for the whole rebuild, and a second loss or a restore before the rebuild's checkpoint is ready.

**Fix (Q9, Q10).**

- A witness says whether its key can be freed. The proxy knows that, and one that has not heard of level 3 says no by default. The field was an unused 0.
- A rebuild follows each witness with a hold of the mended half's two ends, once for each pair of partitions. So its commit reads like a group's share, and the next rebuild treats both alike.
- The directory keeps the version of the last rebuild, and an epoch that ends between the frontier and that is ignored. The frontier then cannot stop between a transaction and the rebuild that mended it.

That removed the blanket witnesses, the three conditions on a remade record's list, and the record's second version. A key of level 3 is now freed even if the replay ends below that level.

Two smaller things changed with it. A share's last witness could claim the first edges of the next partition's share of the same group, by reading. And a coordinator assumed that its epoch had moved the frontier, so it would
have waited for ever after one that was ignored. It now takes the frontier from the answer.

| What lost, by reasoning | Why |
|---|---|
| Commit each transaction's halves after its witness | A rebuild keeps one net change for each edge, which may be several transactions' |
| Carry the transaction's version in each witness | It guards keys against a late epoch, and leaves the half edges |
| Raise C1's fence with the level, so that nothing of level 2 commits later | Every upgrade would abort the writes in flight, for the sake of a few milliseconds of a promise that is new at level 3 |

**Wrong guesses.** The race took several tries to stage. Dropping the proxy's ticks did nothing, since it forwards them through others. A delay of over a second ended its session, and it then replayed at level 3. And `finalize` always
takes a second, to hear the members. The real window is thus a fraction of a second, in which an epoch must also begin.

**Cost.** A rebuild holds a pair of numbers, and spills two holds, for each unarchived key and each pair of a lost and a kept partition that its edges join. It was not measured. Ordinary writes have the same bytes.

**Tests.** The broken rules are Q9a to Q9g, Q10a and Q10b. Nothing ran on real processes.

**A second reading found a hole in Q10.** It hides a late epoch only until the frontier has passed that epoch's end. From then on a replay skipped it only if it began exactly where the next one does. But two attempts can
start at the same frontier, neither logged, and the rebuild can go on from the end of the first. The second then overlaps the epoch after the rebuild, and a replay took the *earlier* of two overlapping epochs to its end.
In the test, a second rebuild brought back 24 of the edges that the first had taken back. A restore follows the same chain, from any checkpoint before the rebuild. A replay now takes each epoch only up to the start
of the next (Q10c). That changes nothing that is stored, so it holds at every level. Keeping the versions of all rebuilds would not have helped a restore, which has no directory to ask.

**Below level 3** nothing else changes, as the directory's decisions there are fixed. A transaction that was prepared then keeps that level's behaviour, even if it is decided just after the rise.
