// usage: version_watcher.js HOSTS WATCH_COUNT. Watches the key `counter` WATCH_COUNT times, and reports the last version that each watch has delivered.
const { Etcd3, isRecoverableError } = require('etcd3');
const { handleWhen, retry } = require('cockatiel');

const hosts = process.argv[2].split(',');
// This is the retry policy that docs/etcd-api.md recommends.
const client = new Etcd3({ hosts, faultHandling: { global: retry(handleWhen(isRecoverableError), { maxAttempts: hosts.length }) } });
const report = { kind: 'report', versions: Array(Number(process.argv[3])).fill(0), errors: [] };

Promise.all(report.versions.map((_, index) => new Promise(resolve => {
  client.watch().key('counter').watcher().on('connected', resolve)
    .on('put', keyValue => { report.versions[index] = Number(keyValue.version); }).on('error', error => report.errors.push(error.message));
}))).then(() => console.log(JSON.stringify({ kind: 'ready' })));
require('readline').createInterface({ input: process.stdin }).on('line', () => console.log(JSON.stringify(report)));
