# A constraint told of a hidden property, and `SHOW USER` of every team

**Found by** the testers of rights and of applications, both models.

**The constraint.** With only `SET LABEL`, `SET c:Reviewed` failed or not by whether the vertex had a hidden property, and named its type. The
check must read the whole row, so a vaguer message would still have told by failing. Now a label is refused with `Forbidden`, whatever the
values, if its constraints cover a property that is hidden on that vertex. Setting a label that the vertex has already is not refused. The
cost is that such a user can no longer give that label at all.

**The teams.** `keystone.teams()` showed every team's shares and quotas to a user with `SHOW USER`, against the manual. It now takes `ALL ON DBMS`.

**The reverse.** One of the tester's leads proved right: `db.labels()` left out a second label that a user saw on its vertices but had no grant
on, and `gds.graph.project` refused it. Such a label is now listed.

**Test.** `HiddenDataTest`.
