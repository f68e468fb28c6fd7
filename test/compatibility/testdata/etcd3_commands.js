// Usage: node etcd3_commands.js NODE_MODULES ENDPOINT COMMAND KEY
// Prints "ready" once it is connected. At SIGUSR2, "put" and "put-with-deadline" put KEY once and print "done".
// "hold" keeps KEY with a TTL of 5 s, and prints "event" for each put of the key "watched".
'use strict';
const { once } = require('node:events');
const [directory, endpoint, command, key] = process.argv.slice(2);
const { Etcd3 } = require(`${directory}/etcd3`);

async function runCommand() {
  const defaultCallOptions = command === 'put-with-deadline' ? () => ({ deadline: Date.now() + 2000 }) : undefined;
  const client = new Etcd3({ hosts: endpoint, defaultCallOptions });
  await client.get(key);
  if (command === 'hold') {
    await client.lease(5).on('lost', () => undefined).put(key).value('value');
    (await client.watch().key('watched').create()).on('put', () => console.log('event'));
    console.log('ready');
    return;
  }
  const signal = once(process, 'SIGUSR2');
  console.log('ready');
  await signal;
  await client.put(key).value('value').exec();
  console.log('done');
}

// The timer keeps the process running until the test ends it.
setInterval(() => undefined, 60000);
runCommand();
