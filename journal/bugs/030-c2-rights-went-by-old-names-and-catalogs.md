# Rights went by a user's name, and by an old catalog

**Found by** the testers of rights and of applications, both models. The replayed commit of a demoted administrator is
[with the batches](030-a5-batches-outlived-a-lost-right.md).

| How it showed | Cause | Fix |
|---|---|---|
| An open transaction streamed a projected graph 3 s after a denial | The graph was compared with the catalog of the transaction's snapshot, and algorithms noted no reads | It is compared with the user's current rights, and each algorithm notes the projection's scans |
| `RENAME USER` got round `DENY IMPERSONATE`, and a new user could be impersonated under a dropped one's grant | Privileges hold names | `NamingPrivileges` moves or revokes them in the same edit, which does not commit if a rival has added another |
| A new user got a dropped one's projected graphs | They were kept by name | They are kept by the user's id |
| It also read that one's `txMetadata` in the feed | A transaction's `Origin` held only the name | From format level 2 it holds the id too. Earlier events still go by name |

A user's id is the first nine bytes of its password's salt. A new password gets those and a whole new salt after them. A field in the catalog
would be plainer, but it would work only after `admin finalize`. This way every stored user has an id already, backups keep it, and 0.3.0's code
takes a salt of any length. A password that a 0.3.0 proxy sets gives its user a new id, which loses its projected graphs.

A dropped user's denials stay, since making `cfo` again should not open it to everyone.

**Test.** `RightsFollowUsersTest`, which fails on 0.3.0 in each case.
