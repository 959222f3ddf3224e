// Signs in, and refreshes the panels while the page is in view.

import { hasSignedIn, overview, Refusal, signIn } from "./api.js";
import { showCluster, verdictOn } from "./cluster.js";
import { bar, fill, find, html, table } from "./dom.js";
import { count, millis } from "./format.js";
import { showLatency } from "./latency.js";
import { showPartitions } from "./partitions.js";
import "./query.js";

const REFRESH_MILLIS = 2000;

const main = find("main", HTMLElement);
const form = find("#sign-in", HTMLFormElement);
const signOut = find("#sign-out", HTMLButtonElement);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(find("#name", HTMLInputElement).value, find("#password", HTMLInputElement).value);
  find("#password", HTMLInputElement).value = "";
  form.hidden = true;
  refresh();
});
signOut.addEventListener("click", () => location.reload());
refresh();

async function refresh() {
  try {
    if (!document.hidden) {
      show(await overview());
    }
  } catch (failure) {
    if (failure instanceof Refusal && failure.status === 401) {
      askToSignIn(failure.message);
      return;
    }
    main.classList.add("stale");
    announce("bad", failure instanceof Refusal ? failure.message : "The proxy does not answer");
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

/** @param {string} reason */
function askToSignIn(reason) {
  if (!main.hidden) {
    // The next user must not find this one's results.
    location.reload();
    return;
  }
  form.hidden = false;
  fill("#sign-in-error", hasSignedIn() ? reason : "");
  find("#name", HTMLInputElement).focus();
}

/**
 * @param {string} tone
 * @param {string} text
 */
function announce(tone, text) {
  fill("#verdict", html("span", `state ${tone}`, text));
}

/** @param {Overview} now */
function show(now) {
  main.hidden = false;
  main.classList.remove("stale");
  signOut.hidden = !now.user;
  fill("#user", now.user || "No users yet, so no sign-in");
  for (const panel of main.querySelectorAll(".admin")) {
    panel.toggleAttribute("hidden", !now.cluster);
  }
  if (now.cluster) {
    announce(...verdictOn(now.cluster));
    showCluster(now.cluster);
    showPartitions(now.cluster);
  } else {
    announce("good", "Connected");
  }
  showLatency(now.latency);
  fill("#teams", now.teams.length ? teamTable(now.teams) : html("p", "quiet", "No work yet."));
  fill(
    "#statements",
    now.statements.length ? statementTable(now.statements) : html("p", "quiet", "No work yet."),
  );
  fill("#indexes", now.indexes.length ? indexTable(now.indexes) : html("p", "quiet", "None."));
}

/** @param {TeamUsage[]} teams */
function teamTable(teams) {
  const most = Math.max(0.05, ...teams.map((team) => team.cores));
  const rows = teams.map((team) => [
    html(
      "span",
      "",
      team.team || "(everyone)",
      team.heldBack ? html("span", "warn", " held back") : "",
    ),
    bar(
      [[team.cores / most, team.heldBack ? "var(--second)" : "var(--accent)"]],
      team.cores.toFixed(2),
    ),
    count(team.statements),
    count(team.coldReads),
    count(team.refusals),
  ]);
  return table(["Team", "Cores now", "Statements", "Cold reads", "Refused"], rows, 2);
}

/** @param {StatementCost[]} costs */
function statementTable(costs) {
  const rows = costs.map((cost) => [
    cost.team || "(everyone)",
    html("code", "", cost.statement),
    count(cost.calls),
    millis(cost.cpuNanos / 1e6),
    millis(cost.elapsedNanos / 1e6 / Math.max(1, cost.calls)),
    count(cost.coldReads),
  ]);
  return table(["Team", "Statement", "Calls", "CPU in all", "Mean time", "Cold reads"], rows, 2);
}

/** @param {Overview["indexes"]} indexes */
function indexTable(indexes) {
  const rows = indexes.map(({ name, on, percent }) => [
    name,
    on,
    percent === 100
      ? bar([[1, "var(--good)"]], "ready")
      : bar([[percent / 100, "var(--accent)"]], `${percent}%`),
  ]);
  return table(["Name", "On", "Built"], rows);
}
