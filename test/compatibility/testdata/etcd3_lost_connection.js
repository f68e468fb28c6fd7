// Usage: node etcd3_lost_connection.js NODE_MODULES ENDPOINT
// Puts a new key once, through a proxy that drops the reply and closes the connection. Prints the key's version.
'use strict';
const { once } = require('node:events');
const net = require('node:net');
const { setTimeout: sleep } = require('node:timers/promises');
const [directory, endpoint] = process.argv.slice(2);
const { Etcd3 } = require(`${directory}/etcd3`);

async function putThroughProxy() {
  const { hostname, port } = new URL(`http://${endpoint}`);
  const connections = [];
  const proxy = net.createServer(downstream => {
    const upstream = net.connect(port, hostname).on('error', () => downstream.destroy());
    downstream.on('error', () => upstream.destroy()).pipe(upstream).pipe(downstream);
    connections.push({ downstream, upstream });
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  const writer = new Etcd3({ hosts: `127.0.0.1:${proxy.address().port}` });
  const reader = new Etcd3({ hosts: endpoint });
  await writer.get('key');

  connections.forEach(({ upstream }) => upstream.unpipe());
  const pendingPut = writer.put('key').value('value').exec();
  while (await reader.get('key') === null) await sleep(10);
  connections.forEach(({ downstream }) => downstream.destroy());
  await pendingPut;
  console.log((await reader.get('key').exec()).kvs[0].version);
}

// The proxy keeps the process running until the test ends it.
putThroughProxy();
