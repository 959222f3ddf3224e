# Changes of other labels starved a constraint's build

**How it showed.** In a rolling upgrade under `verify --planned --feed --catalog`, on a very busy machine, one constraint on at most 3,000 edges was built 25 times.
Seventeen builds took under 4 s, one took 6 s, and seven took from 14 to over 40 s. Writes that broke a building constraint waited 20 s and failed, so `SEAMLESS` did.
Other requests were served meanwhile. It happened with every process on 0.3.1 too.

**Cause.** The system's own transactions committed as an import does, which any rise of the fence version aborts (C3). Only clients' commits passed the rises that
did not concern them (C5). That run had about three transactions a second that close an edge type for a moment, and a declaration every second or two. A batch got through
only in a lull. Each failure also halved the batch, which grows back by an eighth, so one bad spell left dozens of batches to do.

The logs do not say why a batch was retried. So that this was the cause in that run is inferred from the reproduction and from those rates.

| Simulated, 2,000 vertices, 30 ms on every link, three seeds | Seconds | Retries |
|---|---|---|
| Calm | 8 to 10 | None |
| Moves ordered all the time | 8 to 10 | None |
| A node killed | 10 to 15 | None |
| A constraint on another label created and dropped in a loop | Not ended after 60 | Declined again and again |

**Wrong guesses.** The slow builds coincided with moves and restarts, and some ended just after a long read. A lack of room behind a held snapshot was tried first, with 2 MiB for
unflushed writes, and every build took 0.2 s at most. The next guess was a burst of conflicts after a change of primary, which the table rules out for moves.

| Option | Why, or why not |
|---|---|
| Let a batch double after a success | It hides the symptom, and gains nothing if every try is declined |
| Let all the system's transactions pass | Unlisting a finished delete relies on a lock that it does not write to |
| **Let batches pass, as clients' writes do** | Every rise that matters to a batch names what it writes: a constraint's entries, or a closed vertex |

That covers constraints' builds, drops and checks, staged deletes and the expiry of records. Nothing new is sent or stored.

**Tests.** `SlowBuildTest.changesOfOtherLabelsDoNotStarveABuild`, which failed first, and 40 seeds of the simulator. **Not checked:** `verify` was not run again, and no test
starves a staged delete or an expiry. Rises that concern a batch, such as those on a deleted vertex's edge type, still abort it.
