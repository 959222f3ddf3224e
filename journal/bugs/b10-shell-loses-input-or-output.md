# The shell succeeded after losing input or output

**Found by** independent testing of the clients and of the operators' tools (models).

**How it showed.** Each of these exited with 0.

- With no locale, as under cron, `keystone query "... 'José' ..."` stored U+FFFD for each byte beyond ASCII, and took Müller and Möller for one.
- `:begin MATCH ... SET ...;` on one line dropped that statement, so half of a transfer was committed.
- `query > file` on a full disk left half a result, and ran the later statements.

**Cause.** The JVM decodes arguments by the locale. Commands without an argument never looked at theirs. Both `PrintWriter` and `System.out`
swallow errors.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale in force has only ASCII. It asks `locale`, since a variable may name one that is not
installed. An argument or password that still holds U+FFFD is refused. Commands refuse anything but a comment after them. Standard output goes
straight to its descriptor, and a failed write ends any command with 1. The shell first lets the statement finish, and says so if it
committed.

**What was wrongly guessed.** Setting only `LC_CTYPE` is not enough: if `LANG` names a missing locale, the JVM's one call of `setlocale` fails
for all categories.

**Cost.** One more short process at each start; not measured. `query | head` now exits with 1 if rows were cut off. A real U+FFFD in an
argument must be written as an escape. A password beyond ASCII that was set without a locale was stored garbled, and must be set again.

**Tests.** `ShellLossesTest`.
