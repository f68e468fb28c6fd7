// usage: manual_renewer.js HOSTS TTL_SECONDS LEASE_COUNT. Holds the keys leased/0, leased/1, ..., and renews their leases with keepaliveOnce.
const { Etcd3 } = require('etcd3');

const client = new Etcd3({ hosts: process.argv[2].split(',') });
const [ttlSeconds, leaseCount] = process.argv.slice(3).map(Number);

async function grantLeases() {
  for (let index = 0; index < leaseCount; index++) {
    const lease = client.lease(ttlSeconds, { autoKeepAlive: false });
    await lease.put(`leased/${index}`).value('value');
    setInterval(() => lease.keepaliveOnce().catch(() => undefined), ttlSeconds * 1000 / 3);
  }
  console.log(JSON.stringify({ kind: 'ready' }));
}

grantLeases();
