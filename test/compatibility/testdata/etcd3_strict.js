// Usage: node etcd3_strict.js NODE_MODULES watcher|contender ENDPOINT...
// A watcher prints one line for each round. A contender holds a lock once, and exits.
// Either repeats no call, and exits with status 1 at the first error or ended stream.
'use strict';
const assert = require('node:assert/strict');
const { on } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const [directory, role, ...hosts] = process.argv.slice(2);
const { Etcd3, EtcdLockFailedError } = require(`${directory}/etcd3`);
const { noop } = require(`${directory}/cockatiel`);

const client = new Etcd3({ hosts, faultHandling: { global: noop } });

function throwError(error) {
  throw error;
}

async function runWatcher() {
  const key = `watcher/${process.pid}`;
  const watcher = await client.watch().key(key).create();
  watcher.on('disconnected', throwError).on('error', throwError);
  const responses = on(watcher, 'data');
  const lease = client.lease(10).on('keepaliveFailed', throwError).on('lost', throwError);
  const manualLease = client.lease(10, { autoKeepAlive: false }).on('lost', throwError);
  for (let round = 1; ; round++) {
    const { header } = await lease.put(key).value(round);
    const { value: [response] } = await responses.next();
    assert.deepEqual(response.events.map(event => event.kv.mod_revision), [header.revision]);
    await manualLease.keepaliveOnce();
    console.log(round);
    await sleep(20);
  }
}

async function acquireLock() {
  for (;;) {
    try {
      return await client.lock('npm-lock').ttl(10).acquire();
    } catch (error) {
      if (!(error instanceof EtcdLockFailedError)) {
        throw error;
      }
      await sleep(20);
    }
  }
}

async function runContender() {
  const lock = await acquireLock();
  const claim = await client.if('npm-holder', 'Create', '==', 0).then(client.put('npm-holder').value(process.pid)).commit();
  assert.ok(claim.succeeded, 'the lock has another holder');
  await sleep(50);
  await client.delete().key('npm-holder');
  await lock.release();
  process.exit(0);
}

({ watcher: runWatcher, contender: runContender })[role]();
