#!/bin/bash
# Trigger: a limited client of the npm package etcd3 opens one watch outside its prefixes, and then a permitted one.
# CONTROL=1 omits the denied watch.
source "$(dirname "$0")/harness.sh"
start_site --minimal --tls
run_command certs client/site-1/billing --write /billing/
NODE_NO_WARNINGS=1 NODE_PATH=$PWD/bin/etcd3/node_modules node - "$certs_directory/client/site-1/billing" "$is_control" \
  "$(get_endpoint source)" "$(get_endpoint gateway)" <<'JAVASCRIPT'
const fs = require('fs');
const { setTimeout: sleep } = require('timers/promises');
const [identityDirectory, isControl, ...endpoints] = process.argv.slice(2);
const readIdentityFile = name => fs.readFileSync(`${identityDirectory}/${name}`);

async function countEventsOfLaterWatch(endpoint) {
  const credentials = { rootCertificate: readIdentityFile('ca.crt'), privateKey: readIdentityFile('tls.key'), certChain: readIdentityFile('tls.crt') };
  const client = new (require('etcd3').Etcd3)({ hosts: `https://${endpoint}`, credentials });
  await client.watch().prefix('/billing/earlier/').create();
  if (isControl !== '1') {
    const denied = client.watch().prefix('/secrets/').watcher();
    console.log(`${endpoint}: the denied watch ended with: ${(await new Promise(resolve => denied.on('error', resolve))).message}`);
  }
  const { header } = await client.put('/billing/start').value('1');
  const later = client.watch().prefix('/billing/later/').startRevision(header.revision).watcher();
  let eventCount = 0;
  later.on('put', () => eventCount++).on('error', error => console.log(`${endpoint}: the later watch ended with: ${error.message}`));
  await client.put(`/billing/later/${endpoint}`).value('1');
  for (let attempt = 0; attempt < 350 && eventCount === 0; attempt++) await sleep(100);
  return Math.min(eventCount, 1);
}

Promise.all(endpoints.map(countEventsOfLaterWatch)).then(counts => {
  const servedCount = counts.reduce((sum, count) => sum + count);
  console.log(`expected the permitted watch to get an event within 35 s on ${counts.length} servers, got one on ${servedCount}`);
  process.exit(servedCount === counts.length ? 0 : 1);
}, error => {
  console.log(`expected a working setup, got: ${error.message}`);
  process.exit(2);
});
JAVASCRIPT
