# Local data was open to web pages and to other accounts

**Found by** independent testing under stress (a model).

**How it showed.** The blob service of `keystone up` listed, gave and deleted objects under any `Host`, so a web page could reach the whole
graph by pointing its own name at loopback. Under the usual umask, every account could read the log, the caches, the objects, the password
hashes and an export.

**Cause.** Only the monitor's ports checked the host. Only backups and certificates chose a mode.

**Fix.** The check moved to `KnownHosts`, and the blob service applies it when it has no credentials. It also refuses any request with an
`Origin`, since a page can send a form to a plain address without any trick of names. The launcher sets `umask 077` for every command.

**What was tried.** The plan was to give a mode to each of the five places that make a folder. That would have missed whatever JRaft and the
import's spill create, and files that go straight into a folder which the operator made. The umask covers those too.

**What is left.** Files and folders from before keep their modes. A service that listens beyond loopback under `--insecure` cannot know its
names, and checks only the `Origin`.

**Cost.** A log shipper or a reader of exports under another account needs its rights granted. Speed was not measured.

**Tests.** `PrivacyTest`.
