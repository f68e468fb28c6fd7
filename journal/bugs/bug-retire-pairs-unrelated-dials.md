# Short jobs hid a source-only client from retire

**Found by** a model tester of the core's fixes. A source-only and a gateway-only clientv3 client started over 10 s apart on one host. `retire` succeeded and cut off the first, in two cases:

1. A gateway-only job started with the first client, and the second started as the drain closed the first one's connection.
2. A job of all endpoints ran each second between the two starts.

**Causes.** The first case was a regression of ee9bfd9, which [paired a host's dial times](bug-retire-refused-under-churn.md) whether or not their connections had ended.
In the second, a gateway also took each job for a redial of the previous one, so the gateway-only client inherited the first job's `OriginalAge`.

**Fix.** That pairing and its two status fields, which no release had, are removed. A connection inherits no dial time from one that its client closed within 10 s of opening it, unless it follows within 0.25 s.

**Rejected.** Requiring equally many ended connections on both servers refuses the first case. But two source-only clients that each start with a gateway-only one, where one of each kind exits,
give the same dial times as an exchange of ages. No rule on those times can pass one and refuse the other, and the refusal is the safe error.

**Cost.** An exchanged age again blocks `retire` until `--abandon-etcd-hosts`. So can a proxy that closes a gateway connection twice within 10 s and delays the redial.

**Left open.** Jobs that follow each other within 0.25 s, or last over 10 s, look like one client behind a proxy, and still pass on their dial time. The limits in `docs/etcd-clients.md` say so.

**Test.** `drain` TestOriginalAgeIsNotInheritedFromAnExitedJob. Without the removed fields, the first case is "gateway client that started later" of `core` TestDependentEtcdClients.
