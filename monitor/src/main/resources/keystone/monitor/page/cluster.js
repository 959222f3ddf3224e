// The totals at the top, and the table of storage nodes.

import { bar, fill, html, table } from "./dom.js";
import { bytes, count, sum } from "./format.js";
import { chooseNode, chosenNode, MOVING, SHORT, STALLED, TIERS } from "./partitions.js";

const TONES = { alive: "good", slow: "warn", draining: "warn", dead: "bad" };
const TROUBLE_FIRST = ["dead", "slow", "draining", "alive"];

/**
 * @param {Survey} cluster
 * @returns {[tone: string, text: string]}
 */
export function verdictOn(cluster) {
  if (cluster.troubles.length > 0) {
    return ["bad", `Not serving in full. ${cluster.troubles[0]}`];
  }
  const slow = cluster.nodes.filter((node) => node.slowness).map((node) => node.name);
  if (slow.length > 0) {
    return ["warn", slow.length === 1 ? `${slow[0]} is slow` : `${slow.length} nodes are slow`];
  }
  if (cluster.slowMembers.length > 0) {
    const { address, reason } = cluster.slowMembers[0];
    return ["warn", `The directory member at ${address} is slow: ${reason}`];
  }
  if (inState(cluster, SHORT) > 0 || cluster.absentMembers > 0) {
    return ["warn", "Serving, with copies missing"];
  }
  return cluster.stalledJobs.length > 0 ? ["warn", cluster.stalledJobs[0]] : ["good", "Serving"];
}

/** @param {Survey} cluster */
export function showCluster(cluster) {
  const { nodes, partitions, directoryMembers, absentMembers } = cluster;
  const up = nodes.filter((node) => node.state !== "dead").length;
  const stalled = inState(cluster, STALLED);
  const short = inState(cluster, SHORT);
  const all = partitions.state.length;
  fill(
    "#totals",
    tile(
      `${count(up)} of ${count(nodes.length)}`,
      "storage nodes up",
      up < nodes.length ? "warn" : "",
    ),
    tile(
      `${directoryMembers - absentMembers} of ${directoryMembers}`,
      "directory members",
      absentMembers || cluster.slowMembers.length ? "warn" : "",
    ),
    tile(count(cluster.proxies), cluster.proxies === 1 ? "proxy" : "proxies", ""),
    tile(count(all - stalled), "partitions serving", stalled ? "bad" : ""),
    tile(count(short), "short of a copy", short ? "warn" : ""),
    tile(count(inState(cluster, MOVING)), "moving", ""),
    tile(bytes(sum(partitions.bytes)), "stored", ""),
  );
  fill("#nodes", nodeTable(cluster));
}

/**
 * @param {Survey} cluster
 * @param {number} state
 */
function inState(cluster, state) {
  return cluster.partitions.state.filter((each) => each === state).length;
}

/**
 * @param {string} figure
 * @param {string} caption
 * @param {string} tone
 */
function tile(figure, caption, tone) {
  return html("div", "card", html("strong", tone, figure), html("span", "quiet", caption));
}

/** @param {Survey} cluster */
function nodeTable(cluster) {
  const held = cluster.nodes.map((node, id) => ({ node, id, copies: 0, primaries: 0 }));
  for (const copies of cluster.partitions.copies) {
    for (const [place, id] of copies.entries()) {
      held[id].copies++;
      held[id].primaries += place === 0 ? 1 : 0;
    }
  }
  held.sort(
    (a, b) =>
      TROUBLE_FIRST.indexOf(a.node.state) - TROUBLE_FIRST.indexOf(b.node.state) ||
      a.node.name.localeCompare(b.node.name, "en", { numeric: true }),
  );
  const rows = held.map(({ node, id, copies, primaries }) => [
    chooser(cluster, id),
    html(
      "span",
      `state ${TONES[node.state]}`,
      node.slowness ? `${node.state}: ${node.slowness}` : node.state,
    ),
    node.zone || "–",
    node.address,
    ...figures(node.detail),
    count(copies),
    count(primaries),
  ]);
  return table(
    [
      "Name",
      "State",
      "Zone",
      "Address",
      "Tiers",
      "Memory",
      "Stored",
      "Unflushed",
      "Log",
      "Copies",
      "Primaries",
    ],
    rows,
    6,
  );
}

/**
 * @param {Survey} cluster
 * @param {number} id
 */
function chooser(cluster, id) {
  const button = html("button", "link", cluster.nodes[id].name);
  button.ariaPressed = String(id === chosenNode);
  button.addEventListener("click", () => {
    chooseNode(id === chosenNode ? null : id);
    showCluster(cluster);
  });
  return button;
}

/** @param {StorageNode["detail"]} detail */
function figures(detail) {
  if (!detail) {
    return [html("span", "quiet", "no answer"), "", "", "", ""];
  }
  const { memory, tiers, log } = detail;
  const byTier = [tiers.resident, tiers.onDisk, tiers.onDemand];
  const used = memory.footerBytes + memory.residentBytes + memory.cacheBytes;
  return [
    bar(
      byTier.map((copies, tier) => [copies / sum(byTier), TIERS[tier].colour]),
      "",
    ),
    bar([[used / memory.segmentBudgetBytes, "var(--quiet)"]], bytes(used)),
    bytes(memory.storedBytes),
    bytes(memory.unflushedBytes),
    bytes(log.sizeBytes),
  ];
}
