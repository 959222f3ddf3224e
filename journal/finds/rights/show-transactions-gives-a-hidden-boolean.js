// SHOW TRANSACTIONS gives a limited user others' queries "without their literals" (monitoring.md), but keeps true and false.
// CONTROL=1 passes the value as a parameter.
const {main, must} = require('../lib'), {secured, control} = require('./support');

main(async () => {
  const {root, admin, user} = await secured();
  await root("CREATE (:Patient {name: 'Ada', infected: false})");
  const ana = await user('ana', ['GRANT MATCH {name} ON GRAPH *', 'GRANT SHOW TRANSACTION (*) ON DATABASE *']);
  const open = admin.session().beginTransaction();
  await open.run(`MATCH (p:Patient {name: 'Ada'}) SET p.infected = ${control ? '$yes' : 'true'}, p.age = -41, p.note = "x" // why`, {yes: true});
  const [[shown]] = await must(ana, "SHOW TRANSACTIONS YIELD username, currentQuery WHERE username = 'root' RETURN currentQuery");
  console.log(shown);
  return shown.includes('true');
});
