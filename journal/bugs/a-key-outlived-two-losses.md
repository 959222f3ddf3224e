# A key outlived writes that two rebuilds took back

**How it showed.** The archive was stalled, and disks were lost and rebuilt twice. Five of 200 keyed writes were gone, and their repeats were told `AlreadyApplied`
([how it was found](combined-updates-checked.md)).

**Cause.** [Revocations](031-13-a-key-outlived-its-writes.md) assumed that one rebuild sees the whole story. That failed in three ways.

1. A record that a rebuild made from a witness listed no partitions, so no later rebuild could revoke it. These were the five.
2. A record was revoked only if all its partitions were lost at once. Two rebuilds that each took a part left it used.
3. A rebuild commits its mended halves apart from their witnesses. The next rebuild mended the other end with no witness, so a third could forget the key of an edge that stayed.

**Fix (Q9).** Each listed partition has a revocation of its own, which a rebuild stores unless it mends something of the transaction there. A key is free when all exist.
A remade record lists the partitions that have or get a witness. A rebuild's witness follows every half that rebuilds have mended in its partition.

A wrong list would apply a write twice, so these have care:

- **The catalog.** Witnesses do not tell whether the transaction changed it, but the directory does: it keeps those keys until they are archived. They get no list. Nor does any key if the replay ends below level 3.
- **A frontier between the commit and the rebuild.** The remade record would then look late, though its writes are archived. So it has its transaction's version. Whether the frontier can stop there was not established, and no test has it.

| Option, all only reasoned about | Judgement |
|---|---|
| Put the list into each witness | A new format and more bytes in every keyed write, and it mends only the first way |
| Give remade records a list, and no more | The same gap |
| Shorten the record's list at each rebuild | The record is in a kept partition, which a rebuild must not change |
| **A revocation in each partition** | Chosen. Each appears with the entry that takes its part back |

**Cost.** A rebuild holds an entry in memory for each unarchived key that has a witness or lists a lost partition. A repeat stops at the first partition without a revocation, so it usually reads one, as before. Neither was measured.

**Tests.** `RebuiltGroupsTest` has the case that was found, and `RebuiltTwiceTest` the others. On the old code, 4 of 200 keys stayed used after writes to two vertices, 1 after edges, and a third loss freed 1 whose edge stayed.
The broken rules are Q9a to Q9e, and each is caught. Nothing ran on real processes.

**What remained.** By reading, a key could stay used from the third loss on, or be freed if its command raced the end of an upgrade. [Both were then reproduced](keys-through-any-number-of-losses.md),
and that fix replaces the blanket witnesses, the look at the directory's keys and the remade record's version that are described here.
