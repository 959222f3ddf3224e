# The shell skipped the rest of a script whose lines end in CR

**Found by** independent testing of the clients (a model). 271d43c0 has it too.

**How it showed.** `keystone query --file` ran what came before the first `//` comment, sent nothing more, and exited with 0.

**Cause.** The shell cuts a script into statements itself, and ended a comment, or a command such as `:begin`, only at LF. The proxy ends a
comment at CR too.

**Fix.** Both end at either. **Cost.** None.

**Test.** `ScriptTest.anyLineEndEndsACommentAndACommand`.
