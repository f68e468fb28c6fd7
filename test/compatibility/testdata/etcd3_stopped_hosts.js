// Usage: node etcd3_stopped_hosts.js NODE_MODULES ENDPOINT...
// Starts clients with the default settings, each of which reads a key and creates a watch. After 2 s it prints a line
// with the number of failed reads, and one with that of missing watches.
'use strict';
const { setTimeout: sleep } = require('node:timers/promises');
const [directory, ...hosts] = process.argv.slice(2);
const { Etcd3 } = require(`${directory}/etcd3`);
const clientCount = 100;

async function countFailures() {
  const clients = Array.from({ length: clientCount }, () => new Etcd3({ hosts }));
  const reads = await Promise.allSettled(clients.map(client => client.get('key').exec()));
  let watchCount = 0;
  for (const client of clients) {
    client.watch().key('key').watcher().on('connected', () => watchCount++).on('error', () => undefined);
  }
  await sleep(2000);
  console.log(reads.filter(read => read.status === 'rejected').length);
  console.log(clientCount - watchCount);
}

// The timer keeps the process running until the test ends it.
setInterval(() => undefined, 60000);
countFailures();
