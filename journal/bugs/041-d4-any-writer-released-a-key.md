# Any writer could release a key, and no release was audited

**Found by** the reader of the known issues, and the missing audit line by the tester of rights.

**How it showed.** A user with no right on the schema ran `CREATE (:A {id: null})`, and the label lost its `IS UNIQUE` key for good, even after a rollback.
Neither that nor `keystone.releaseKey` gave a `change` line.

**Cause.** The right was checked by the two commands that ask for a release, and not where one begins. A release goes to the directory by itself, and only
drafts were audited.

**Fix.** `KeyRelease.begin` is the only sender of `ReleaseKey`. It now asks for the right to drop that constraint, after the statement's last wait, and writes
the audit line, also when the directory does not answer. Another user's write fails as a broken constraint, as in 0.3.1. If a release is already under way,
such a write waits for it. The tutorial and its examples declare ids with `IS KEY`.

`Forbidden` was the other choice of error. But the write itself is allowed, and programs of 0.3.1 know the broken constraint.

**Cost.** An application without that right can no longer change or leave out an `IS UNIQUE` key until an administrator has released it.

**Tests.** `KeyReleaseTest.aWriterWhoMayNotDropTheConstraintIsRefused` and `oneWhoMayDropItReleasesItWithAnAuditLine`, and the broken rule U12c.
