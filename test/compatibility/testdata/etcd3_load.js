// Usage: node etcd3_load.js NODE_MODULES ENDPOINT...
// Prints one line for each round, and exits with status 1 at the first error.
// When standard input ends, it checks its idle watch and exits with status 0.
'use strict';
const assert = require('node:assert/strict');
const { on, once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const [directory, ...hosts] = process.argv.slice(2);
const { Etcd3, isRecoverableError } = require(`${directory}/etcd3`);
const { ConstantBackoff, handleWhen, retry } = require(`${directory}/cockatiel`);

async function runLoad() {
  // etcd3 tries hosts in random order, and by default gives up after 4: too few once 5 of 7 are off.
  // It reopens a watch on one random host at a time, by default with a backoff that grows to 30 s.
  const global = retry(handleWhen(isRecoverableError), { maxAttempts: hosts.length });
  const client = new Etcd3({ hosts, faultHandling: { global, watchBackoff: new ConstantBackoff(200) } });
  const lease = client.lease(10);
  lease.on('lost', error => { throw error; });
  const idleWatcher = await client.watch().key('idle').create();
  idleWatcher.on('error', error => { throw error; });
  const puts = on(await client.watch().key('counter').create(), 'put');
  let inputEnded = false;
  process.stdin.on('end', () => { inputEnded = true; }).resume();

  for (let round = 1; !inputEnded; round++) {
    const { header } = await lease.put('counter').value(round);
    const { kvs: [stored] } = await client.get('counter').exec();
    assert.deepEqual([stored.version, stored.mod_revision], [String(round), header.revision]);
    const { value: [event] } = await puts.next();
    assert.equal(event.mod_revision, header.revision);
    const total = await client.lock('lock').do(() => client.stm().transact(async transaction => {
      const next = ((await transaction.get('total').number()) ?? 0) + 1;
      await transaction.put('total').value(next);
      return next;
    }));
    assert.equal(total, round);
    console.log(round);
    await sleep(5);
  }

  const [[event], { header }] = await Promise.all([once(idleWatcher, 'put'), client.put('idle').value('').exec()]);
  assert.equal(event.mod_revision, header.revision);
  console.log('done');
  process.exit(0);
}

runLoad();
