# Recording the owner of a lease

## Problem

[A limited client owns the leases](authorization.md#leases) whose ids begin with a 23-bit hash of its name. With a million leases, a given client owns one of another's with a probability of 11%.

## Options

Only the last was built, so the figures are computed.

| Option | Against it |
|---|---|
| Keep the store's own ids out of the owners' range | Owners have all hashes but 0. That leaves 40 bits, and after a mass expiry of 60,000 leases a stale stock client would renew a stranger's with a probability of 0.3%. It does nothing for two names with one hash. |
| Give owners the negative ids, or a hash that depends on the rest of the id | Older servers would deny the new ids during an upgrade, and the old rule could never be dropped, because a lease can live for ever. |
| A replicated table of hashes and names | A new client's range may already hold a lease, so each lease needs a mark anyway. |
| Inspect the lease at the first server, and cache the owner | A renewal would wait for a linearizable read, which an overload sheds, and a failover repeats for every lease. |
| **The owner in `GrantID`, checked by the state machine** | Chosen. |

`GrantID` is already stored, mirrored, backed up and returned, so no format changes. Until now it was 0 or odd. From feature version 5 a limited client's lease gets an even one with 47 further bits of the name's hash, and 15 bits that
tell its grants of one id apart. A lease whose id the store chose gets 2, which no owner matches.

The first server puts the owner into `Request.LeaseOwner`, and a node that merges renewals keeps one for each lease. A lease of another owner counts as not found. The check of the id stays: it denies without a request to the store, and is all that etcd has.

**A wrong guess.** The store's own ids already had the `GrantID` 0, which seemed to make the 2 unnecessary. But a lease that was imported from etcd has 0 too, and its limited owner would have lost it.
