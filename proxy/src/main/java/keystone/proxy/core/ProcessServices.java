package keystone.proxy.core;

import keystone.proxy.access.Doorkeeper;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamLedger;
import keystone.proxy.cluster.DirectoryHub;
import keystone.proxy.commit.Contention;
import keystone.proxy.locate.RecentValues;
import keystone.proxy.management.Activity;
import keystone.proxy.outliers.OutlierFilters;
import keystone.proxy.transaction.Planning;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.waiting.Workers;
import keystone.query.gds.ProjectedGraphs;

/** What all the loops of a process have in common. */
record ProcessServices(
    DirectoryHub hub,
    Planning planning,
    Contention contention,
    OutlierFilters outliers,
    RecentValues values,
    MemoryBudget memory,
    TeamLedger teams,
    Activity activity,
    ProjectedGraphs graphs,
    Departure departure,
    Workers hashers,
    Doorkeeper doorkeeper,
    SignInQueue signIns,
    TransactionLimits limits) {}
