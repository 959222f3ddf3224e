# Two equal changes of a team lost one update

**Found by** independent testing of the fix for [administrative calls](a9-administrative-calls.md) (a model), which had widened it.

**How it showed.** Two transactions each read a team's share and raised it by one. Both committed, and it rose by one.

**Cause.** The directory took a change whose result was already in place for a repeat. That used to need a race within one round trip. Once
changes waited for the commit, the window was the whole transaction.

**Fix.** A transaction's changes need each user and team to be exactly as it was seen. A session applies a command only once, so no leniency
is needed, except when the directory has forgotten the session. The outcome is then reported as unknown, and the command is not sent again.
The single commands of older logs replay as they did.

**Cost.** None.

**Tests.** `AdministrativeCallTest.aRivalsChangeCountsThoughItComesToTheSame`, which failed before the fix. The forgotten session has no test.
