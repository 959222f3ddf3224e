# The benchmark misreported wide runs

**Found by** the runs at [the peak](../peak.md) and at [full size](../where-the-time-goes.md).

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| After `--sweep`, the costs from `bench machines sum` were wrong | It took the seconds of the log's last trial, and the rate of the measured one | The log says which seconds were measured | `SummaryTest` |
| A move took 137 s, where 120 were allowed, and the run was not called stalled | The oldest move's age was read only at the run's end | It is read again whenever a move could have become too old | `ProgressTest` |
| A proxy's own refusals were shown as "No replica can answer in time" | Failures were counted by code, with the first one's message | They are counted by code and message, without the words that hold digits | `LoadGeneratorTest` |
| A lagging proxy got requests while it was out of the routing table | With `--least-busy` it was only ranked last, so it got everything once the others' connections were busy | A request waits for a proxy of the table, as an official driver's does | `LoadGeneratorTest` |

Index builds were suspected of the second flaw too, but their longest gap already covered the whole run.

**The cost.** A look at the moves starts `keystone status`, on the load's cores. Looking every second would have disturbed a small run, so the next look is
set by the oldest move's age, which makes three or four a minute. Some runs that used to hold are now called stalled, rightly.
