# Administrators were known by a role's name, and could lock themselves out

**Found by** the tester of rights, a model.

**How it showed.**

- A user with only `ROLE MANAGEMENT` copied `admin`, gave itself the copy, and dropped `root`.
- An administrator with an expired password could not change it. If it was the only one, nobody could administer the cluster again.
- A user with an expired password, or without `ACCESS`, called any procedure by also naming an administrative one that never ran.

**Cause.** `UserChanges` took whoever had the role named `admin` for an administrator, and `RoleChanges` had no such check at all. A change
of one's own password went through that check too, and an expired user has no privileges. `Clearance.admit` let in every statement of the
administrative kind, so that this one change could be made.

**Fix.** `Rank` is the one definition: a role that grants `ALL ON DBMS`, or `ASSIGN PRIVILEGE`, with which a user can give itself that. Every
edit of a user or a role names the roles that it concerns, and needs their rank. The commit checks again, so an open transaction cannot
assign a role that has since become an administrator's. A change of one's own password needs nothing, but an expired password cannot be
set again, which `keystone.setUser` had allowed. A statement is let in without access only if all of its procedures change users or the
like, and with an expired password only if they all set passwords.

All of this is in the proxy. A locked-out administrator gets back in through the first upgraded proxy, before `admin finalize`. The
directory still demands one user with the role `admin` itself, since no denial binds that role.

A single rank for both privileges was rejected: a manager of privileges could then no longer have changed its own role.

**Test.** `AdministratorsTest`. Each of its cases fails on 0.3.0.
