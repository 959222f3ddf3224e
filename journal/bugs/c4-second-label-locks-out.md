# A second label locked another user out

**Found by** independent testing under stress, and of suspected losses (models).

**How it showed.** After a user of accounts had tried `SET a:Device` and been refused, every query of a user of devices was refused, for good.

**Cause.** A statement made its names before its writes were checked. The name of a mark says that accounts may carry `Device`, is never
freed, and makes every plan for devices read accounts.

**Fix.** In three parts, since a result may be neither trimmed nor widened.

- Labels, types and marks are checked against the user's rights before they are made.
- A new pair of labels is refused, also for an administrator or an import, if an existing user may read the second but not the first.
- For a pair that has a name already, the proxy scans for a vertex that has the mark, at the transaction's version. If there is none, the
  statement is planned without that mark. It does this only for a plan that would bind a forbidden label, so `(c:Client:Vip)` pays nothing.

Treating the forbidden label as empty in each read was considered first. It needed a case for scans, lookups by key, far ends and unique
values, and could not tell a label that the statement names from one that a mark brought in.

**Cost.** Some writes that used to succeed are refused, with a message that says which rights to change. A statement that needs the third part
pays a scan and is planned anew each time, where it used to fail. Not measured. A write under a pair that is older than a user's limits is
not refused, and shuts that user out until the label is removed again.

**Tests.** `SecondLabelRightsTest`. All of its cases failed before the fix.
