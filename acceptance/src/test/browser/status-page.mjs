// Uses the status page of a new cluster in a real browser.
// Arguments: the browser, the page's port, and a folder for screenshots.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { chromium } from "playwright-core";

const [executablePath, port, screenshots] = process.argv.slice(2);
const origin = `http://127.0.0.1:${port}`;
const PATIENCE_MILLIS = 120_000;
const PASSWORD = "correct: hörse";
const MARKUP = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script>`;

const browser = await chromium.launch({
  executablePath,
  timeout: PATIENCE_MILLIS,
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    // Another site's name leads here, as after DNS rebinding, and no other name leads anywhere.
    "--host-resolver-rules=MAP other.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ],
});
const context = await browser.newContext({ viewport: { width: 1360, height: 900 } });
context.setDefaultTimeout(PATIENCE_MILLIS);
const page = await context.newPage();

/** @type {string[]} */
const faults = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("request", (request) => {
  if (!request.url().startsWith(`${origin}/`)) {
    faults.push(`fetched ${request.url()}`);
  }
});

try {
  await page.goto(origin);
  await showsTheCluster();
  await drawsAResult();
  await keepsStoredTextAsText();
  await cutsALongResultButNotAWrite();
  await ignoresOtherSites();
  await followsTheUsers();
  assert.deepEqual(faults, []);
  console.log("ok");
} finally {
  await browser.close();
}

async function showsTheCluster() {
  await shows("#verdict", /^Serving$/);
  await shows("#nodes", /storage-0.*storage-1.*storage-2/);
  await shows("#map-key", "in memory: 64");
  await page.check("#views [value=moves]");
  await shows("#map-key", "settled: 64");
  await page.fill("#partition", "63");
  await shows("#partition-detail", /^#63.*on storage-\d, storage-\d, storage-\d/);
  await page.click("#map", { position: { x: 40, y: 5 } });
  await shows("#partition-detail", /^#1\s/);
  await run("CREATE INDEX by_risk FOR (a:Account) ON (a.risk)");
  await shows("#indexes", /by_risk\(:Account\) risk.*ready/);
}

async function drawsAResult() {
  const created = await run(
    `CREATE (a:Account {id: 9007199254740993})-[:PAID {amount: 5}]->(b:Account {id: 2})-[:PAID]->(a),
       (a)-[:PAID]->(a), (b)-[:USED]->(:Device {id: 'phone'})`,
  );
  assert.match(created, /nodes created: 3.*relationships created: 4/);
  assert.match(await run("MATCH path = ()-->() RETURN path"), /^4 rows/);
  assert.equal(await page.locator("#graph .vertex").count(), 3);
  assert.equal(await page.locator("#graph .edge").count(), 4);
  await page.locator("#graph .vertex", { hasText: "9007199254740993" }).locator("circle").click();
  await shows("#graph aside", /^Account.*id9007199254740993$/);
  await page.screenshot({ path: `${screenshots}/status-page.png`, fullPage: true });
  assert.match(await run("RETRUN 1"), /RETRUN/);
  await run("EXPLAIN MATCH (a:Account) RETURN a");
  await shows("#rows", "ProduceResults");
}

async function keepsStoredTextAsText() {
  const [name, text] = [`\`${MARKUP}\``, JSON.stringify(MARKUP)];
  await run(`CREATE INDEX ${name} FOR (n:${name}) ON (n.${name})`);
  await run(`CREATE (n:${name} {${name}: ${text}})-[:${name}]->(n)`);
  await run(`MATCH (n:${name})-[e]->() RETURN n, e, n.${name} AS ${name}`);
  await page.click("#graph circle");
  const places = ["#rows th", "#rows td", "#graph .key", "#graph .edge", "aside td", "#indexes"];
  for (const place of places) {
    await shows(place, MARKUP);
  }
  assert.ok((await run(MARKUP)).includes("<"));
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), "Keystone");
}

async function cutsALongResultButNotAWrite() {
  assert.match(await run("UNWIND range(1, 100000) AS n RETURN n"), /^Only the start.* 500 rows/);
  assert.match(
    await run("UNWIND range(1, 600) AS n CREATE (:Many) RETURN n"),
    /^Only the start.* 500 rows.*nodes created: 600/,
  );
}

async function ignoresOtherSites() {
  const site = createServer((_, reply) => reply.end("<!doctype html><title>Other</title>"));
  await once(site.listen(0, "127.0.0.1"), "listening");
  const { port: sitePort } = /** @type {import("node:net").AddressInfo} */ (site.address());
  const other = await context.newPage();
  try {
    for (const host of ["other.test", "127.0.0.1"]) {
      await other.goto(`http://${host}:${sitePort}/`);
      const outcomes = await other.evaluate(askFromElsewhere, origin);
      assert.deepEqual(outcomes, ["rejected", "rejected", "rejected"]);
      const framed = await other.frames()[1].title();
      assert.notEqual(framed, "Keystone");
    }
    const rebound = await other.goto(`http://other.test:${port}/`);
    assert.equal(rebound?.status(), 421);
  } finally {
    await other.close();
    site.close();
  }
  await run("MATCH (n:Forged) RETURN count(n)");
  await shows("#rows td", /^0$/);
}

/**
 * Runs in the other site's page, and leaves the status page in a frame if it can.
 * @param {string} target
 */
async function askFromElsewhere(target) {
  const request = { method: "POST", body: JSON.stringify({ statement: "CREATE (:Forged)" }) };
  const outcomes = await Promise.allSettled([
    fetch(`${target}/query`, { ...request, mode: "no-cors" }),
    fetch(`${target}/query`, { ...request, headers: { "Content-Type": "application/json" } }),
    fetch(`${target}/status`, request),
  ]);
  const frame = Object.assign(document.createElement("iframe"), { src: target });
  await new Promise((loaded) => document.body.appendChild(frame).addEventListener("load", loaded));
  return outcomes.map((outcome) => outcome.status);
}

async function followsTheUsers() {
  await page.bringToFront();
  await submit(`CALL keystone.setUser('root', {password: '${PASSWORD}', role: 'admin'})`);
  await signIn("root", "not the password");
  await shows("#sign-in-error", "password is wrong");
  await signIn("root", PASSWORD);
  await shows("#user", /^root$/);
  assert.equal(await page.textContent("#rows"), "");
  await run(
    `CALL keystone.setUser('ana', {password: '${PASSWORD}', team: 'fraud', labels: ['Account']})`,
  );

  assert.match(await run("MATCH (d:Device) RETURN d"), /^1 row/);
  await page.click("#sign-out");
  await signIn("ana", PASSWORD);
  await shows("#user", /^ana$/);
  assert.match(await run("MATCH (a:Account) RETURN a"), /^2 rows/);
  assert.match(await run("MATCH (d:Device) RETURN d"), /^0 rows/);
  assert.match(await run("CREATE (:Account)"), /may not write/);
  await shows("#teams", "fraud");
  assert.equal(await page.locator("#teams tbody tr").count(), 1);
  assert.equal(await page.isVisible("#map"), false);
  assert.deepEqual(await context.cookies(), []);
}

/**
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
function shows(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
}

/**
 * @param {string} name
 * @param {string} password
 */
async function signIn(name, password) {
  await page.fill("#name", name);
  await page.fill("#password", password);
  await page.click("#sign-in button");
}

/** @param {string} statement */
async function submit(statement) {
  await page.fill("#statement", statement);
  await page.locator("#run").dispatchEvent("click");
}

/** @param {string} statement */
async function run(statement) {
  await submit(statement);
  await page.locator("#run").waitFor();
  return (await page.textContent("#outcome")) ?? "";
}
