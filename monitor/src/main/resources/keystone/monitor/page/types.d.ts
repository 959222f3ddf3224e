// What the proxy sends. Each type mirrors a record in keystone.monitor.page.

declare const d3: typeof import("d3-force");

interface Overview {
  user: string;
  indexes: { name: string; on: string; percent: number }[];
  latency: Latency;
  teams: TeamUsage[];
  statements: StatementCost[];
  cluster: Survey | null;
}

interface StatementCost {
  team: string;
  statement: string;
  calls: number;
  cpuNanos: number;
  elapsedNanos: number;
  coldReads: number;
}

interface Latency {
  atMillis: number;
  boundsSeconds: number[];
  reads: number[];
  writes: number[];
}

interface TeamUsage {
  team: string;
  statements: number;
  refusals: number;
  coldReads: number;
  cores: number;
  heldBack: boolean;
}

interface Survey {
  troubles: string[];
  directoryMembers: number;
  absentMembers: number;
  slowMembers: { address: string; reason: string }[];
  stalledJobs: string[];
  proxies: number;
  nodes: StorageNode[];
  partitions: {
    tier: number[];
    state: number[];
    heat: number[];
    bytes: number[];
    copies: number[][];
    targets: Record<number, number[] | undefined>;
  };
}

interface StorageNode {
  name: string;
  zone: string;
  address: string;
  state: "alive" | "slow" | "draining" | "dead";
  slowness: string;
  detail: {
    memory: {
      storedBytes: number;
      segmentBudgetBytes: number;
      footerBytes: number;
      residentBytes: number;
      cacheBytes: number;
      unflushedBytes: number;
    };
    tiers: { resident: number; onDisk: number; onDemand: number };
    log: { sizeBytes: number };
  } | null;
}

interface Answer {
  columns: string[];
  rows: string[][];
  cut: boolean;
  vertices: Vertex[];
  edges: Edge[];
  changes: Record<string, number>;
  plan: Plan | null;
}

interface Vertex {
  id: string;
  label: string;
  properties: Record<string, string>;
}

interface Edge {
  id: string;
  type: string;
  start: string;
  end: string;
  properties: Record<string, string>;
}

interface Plan {
  operatorType: string;
  args: { Details?: string };
  rows?: number;
  children?: Plan[];
}
