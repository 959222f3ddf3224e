package keystone.proxy.transaction;

import keystone.proxy.access.RightsNews;
import keystone.proxy.admission.Admission;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.cluster.CheckpointSnapshots;
import keystone.proxy.combine.Combiner;
import keystone.proxy.commit.Committer;
import keystone.proxy.commit.Contention;
import keystone.proxy.management.ManagementServices;
import keystone.proxy.management.Roster;
import keystone.proxy.waiting.Watchdog;

/**
 * What the transactions of one loop work through.
 *
 * @param screenBatch throws once no new batch may begin
 */
public record TransactionServices(
    GraphServices graph,
    ManagementServices management,
    Committer committer,
    Contention contention,
    Combiner combiner,
    Watchdog watchdog,
    Admission admission,
    RightsNews rights,
    CheckpointSnapshots checkpoints,
    Planning planning,
    StatementHabits habits,
    Roster.Page open,
    Outcomes outcomes,
    SlowLog slowLog,
    TransactionLimits limits,
    Runnable screenBatch) {}
