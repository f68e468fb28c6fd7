// usage: lagging_writer.js HOSTS LAG_MS. Puts each of the keys once/0, once/1, ... once, with a deadline of 2 s for each
// attempt, and blocks its event loop for LAG_MS after each put.
const { Etcd3 } = require('etcd3');

const defaultCallOptions = () => ({ deadline: Date.now() + 2000 });
const client = new Etcd3({ hosts: process.argv[2].split(','), defaultCallOptions });
const lagMs = Number(process.argv[3]);
const printMessage = message => console.log(JSON.stringify(message));
let putCount = 0;

const timer = setInterval(() => {
  client.put(`once/${putCount++}`).value('value').exec().catch(() => undefined);
  // After an immediate, Node.js runs its timers before it reads the socket.
  setTimeout(() => setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, lagMs)), 10);
}, 170);

require('readline').createInterface({ input: process.stdin }).on('line', () => {
  clearInterval(timer);
  printMessage({ kind: 'report' });
});
printMessage({ kind: 'ready' });
