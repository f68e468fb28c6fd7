// usage: proxied_holder.js HOSTS KEY GRPC_OPTIONS_JSON. Holds KEY with a TTL of 20 s and watches the key "watched", through one proxy for each host.
// The command "cut" makes the first proxy drop all bytes, and "report" prints the number of events.
const { Etcd3 } = require('etcd3');
const { ConstantBackoff } = require('cockatiel');
const { once } = require('events');
const net = require('net');

const [hostList, key, grpcOptions] = process.argv.slice(2);
let isCut = false, eventCount = 0;

async function startProxy(address, index) {
  const [host, port] = address.split(':');
  const server = net.createServer(downstream => {
    const upstream = net.connect(port, host);
    for (const [reader, writer] of [[downstream, upstream], [upstream, downstream]]) {
      reader.on('data', bytes => (isCut && index === 0) || writer.write(bytes)).on('error', () => undefined);
    }
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return `127.0.0.1:${server.address().port}`;
}

async function startClient() {
  const hosts = await Promise.all(hostList.split(',').map(startProxy));
  const client = new Etcd3({ hosts, grpcOptions: JSON.parse(grpcOptions), faultHandling: { watchBackoff: new ConstantBackoff(100) } });
  await client.lease(20).on('lost', () => undefined).put(key).value('value');
  (await client.watch().key('watched').create()).on('put', () => eventCount++);
  console.log(JSON.stringify({ kind: 'ready' }));
}

require('readline').createInterface({ input: process.stdin }).on('line', command => {
  isCut ||= command === 'cut';
  if (command === 'report') console.log(JSON.stringify({ kind: 'report', eventCount }));
});
startClient();
