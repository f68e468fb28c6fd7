// usage: two_clients.js HOSTS NAME TTL_SECONDS. Runs a lease holder and a second client, which share their connections, and one command for each line of input.
const { Etcd3 } = require('etcd3');

const [hostList, name, ttlSeconds] = process.argv.slice(2);
const [holder, secondClient] = [0, 1].map(() => new Etcd3({ hosts: hostList.split(',') }));
const printMessage = message => console.log(JSON.stringify(message));
const ignoreError = () => undefined;
const heldKeys = new Set();

async function holdKey(key) {
  const lease = holder.lease(Number(ttlSeconds)).on('lost', () => heldKeys.delete(key));
  await holder.put(key).value('value').lease(await lease.grant());
  heldKeys.add(key);
}

const commands = {
  async read() {
    for (let index = 0; index < 30; index++) await holder.get('key').string().catch(ignoreError);
    printMessage({ kind: 'ready' });
  },
  stream: () => setInterval(() => secondClient.lease(60).on('lost', ignoreError), 50),
  put() { for (let index = 0; index < 8; index++) holder.put('key').value('value').exec().catch(ignoreError); },
  hold() { for (let index = 0; index < 30; index++) holdKey(`held/${name}/${index}`).catch(ignoreError); },
  report: () => printMessage({ kind: 'report', heldKeys: [...heldKeys] }),
};
require('readline').createInterface({ input: process.stdin }).on('line', command => commands[command]());
