package keystone.proxy.combine;

import keystone.proxy.admission.Admission;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.commit.Committer;
import keystone.proxy.commit.Contention;
import keystone.proxy.waiting.Watchdog;

/** What one loop's groups work through. */
public record GroupServices(
    GraphServices graph,
    Committer committer,
    Contention contention,
    Watchdog watchdog,
    Admission admission) {}
