# Testers' finds

Each folder is one tester's, and all testers were models. Its `FINDS.md` has the bugs, what held, and the leads that were not followed.

| Folders | Tested |
|---|---|
| `core`, `clients`, `operations` | Release 0.4.0 |
| `rights`, `restores`, `statements`, `limits` | The first fixes of 0.4.1 |
| `pages`, `peak` | Its later fixes, and its changes for load |

[The bugs](../bugs/README.md) say what has been fixed since, and the [known issues](../../docs/known-issues.md) what has not.

Each script starts a throw-away cluster of real processes. It exits with 1 if its bug shows, 0 if not, and 2 if its set-up failed. `CONTROL=1` leaves the trigger
out. From the project's root, after `./keystone build`:

```sh
W=$(mktemp -d) && npm install --prefix $W neo4j-driver@6.3.2 && export NODE_PATH=$W/node_modules
node journal/finds/clients/full-text-samples-end-the-proxy.js
```
