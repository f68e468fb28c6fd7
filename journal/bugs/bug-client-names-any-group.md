# A client can name another's group

**Found by** a model's review of the manual, which lists it. **Open.**

**Effect.** A client takes part of that group's share of an overloaded server, and its late renewals defer that group's expiries. It gains no key.

**Why no default can refuse it.** A server has three inputs: the certificate, the plan's groups and the request. Neither of the first two relates a library client to a group, and the manual lets many identities share a group and
one identity use several. So the inputs for `client/SITE/search` naming `billing` are the same whether or not the operator meant it, and any rule that refuses one refuses the other.
Binding a group to the first identity that names it would break shared groups, and give the group to whoever starts first.

Dividing a group's share among its identities would not help either: the intruder still takes a part, and one identity behind a thousand processes would get as little as it does.

A fix needs a new statement by the operator, such as a limit `group=NAME` in the certificate. That is a feature, and would protect only the sites that reissue their certificates. It was not built.

**Test.** `TestLimitedClientCannotNameAnotherGroup` in `internal/network/access` is an expected failure.
