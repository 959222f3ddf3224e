// Outlasts the silence timeout of the proxy at the first argument, makes the file at the second, and asks until it is paused.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { setTimeout } = require("node:timers/promises");
const neo4j = require("neo4j-driver");

const ENDLESS = "UNWIND range(1, 1000000) AS a UNWIND range(1, 1000000) AS b RETURN sum(a % b)";

async function check() {
  const driver = neo4j.driver(process.argv[2] ?? "");
  const idle = await driver.session().beginTransaction();
  await idle.run("RETURN 1");
  await assert.rejects(async () => await driver.session().run(ENDLESS, {}, { timeout: 6000 }), {
    code: /TimedOut/,
  });
  await idle.run("RETURN 1");

  fs.writeFileSync(process.argv[3] ?? "", "");
  await assert.rejects(async () => {
    for (;;) {
      await idle.run("RETURN 1");
      await setTimeout(50);
    }
  }, /didn't respond in 4000ms/);
  console.log("gave up");
  process.exit(0);
}

check();
