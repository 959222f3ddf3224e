package keystone.bench.command;

import keystone.bench.alternatives.BlobClientCommand;
import keystone.bench.alternatives.ListEncodingCommand;
import keystone.bench.alternatives.OffHeapCommand;
import keystone.bench.alternatives.WaitingCommand;
import keystone.bench.control.ControlPlaneCommand;
import keystone.bench.machines.MachinesCommand;
import picocli.CommandLine.Command;

/** Groups the benchmark's subcommands. */
@Command(
    name = "bench",
    description = "Measure Keystone and its peers, checking every answer.",
    subcommands = {
      WorkloadCommand.Fraud.class,
      BlobClientCommand.class,
      WorkloadCommand.Recent.class,
      WorkloadCommand.Churning.class,
      SoakCommand.class,
      StormCommand.class,
      ColdCommand.class,
      TeamsCommand.InMemory.class,
      TeamsCommand.Tiered.class,
      OverloadCommand.OfFraud.class,
      OverloadCommand.OfChurn.class,
      TierDesignsCommand.class,
      MergePoliciesCommand.class,
      MissesCommand.class,
      FormsCommand.class,
      WaitingCommand.class,
      ControlPlaneCommand.class,
      FinBenchCommand.class,
      WideCommand.class,
      SupernodeCommand.class,
      ExecutorCommand.class,
      IndexCommand.class,
      StoreCommand.class,
      OffHeapCommand.class,
      ListEncodingCommand.class,
      LoadCommand.class,
      AuditCommand.class,
      GenerateCommand.class,
      FloorCommand.class,
      MachinesCommand.class
    })
public final class BenchCommand {}
