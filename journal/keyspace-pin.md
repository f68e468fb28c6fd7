# The keyspace can be pinned, and must be to be safe

**Problem.** A source is erased and initialized again with `init --endpoints`. Running clients refuse it. A client that starts while the target is unreachable adopts it, with revisions and
fencing tokens that start at 1 ([history](bugs/bug-distant-target-is-ignored.md)).

**Decision.** `Config.Keyspace`, the plan's `keyspace` and `--keyspace` name the id. `init` and `status` print it, and the manual's examples have it. With a pinned plan, `init` refuses to
create another. A pinned client that meets one foreign cluster uses the other, where an unpinned one must fail because it cannot choose. It still compares both clusters, because a source that was
restored to before its migration has the right id. The pin is no part of the running plan, so adding it during a migration needs no `--replace-plan`.

**Why an unpinned client cannot be fixed.** Take a new site whose target does not exist yet, and an erased source whose target is cut off. The client has the same configuration and gets the same
bytes in both, and must start in the first. Each of these would need a difference between them:

| Idea | Fails because |
|---|---|
| Wait for every listed cluster | One configuration must work before the target exists and after the source is gone. |
| Put the id in the certificates | They are issued before `init` and survive the erasure. Plaintext sites have none. |
| Derive the id from the site's name or addresses | The erased cluster would get the same id, so running clients would accept it too. |
| Remember the id in a file on the client's machine | A new container has no file, and a library that writes files breaks programs that start a fresh cluster for each test. |
| Let `init --endpoints` ask the other parties | It knows of none; that is its purpose. With a plan it does. |
| Start each keyspace at the clock's revision | Tokens would not repeat, but the data is still gone silently, and a new store is documented to be at revision 1, as etcd's is. |
| Let `init` write the pin into the plan | It would change one of many copies, in a format that v0.2.0 refuses, and reach no application. |

The first [was built](assumption-attempts.md); the others are arguments. `init` is the operator's statement that the addresses are to serve a new keyspace. Stock clients have nowhere to put a pin, except the gateway that they use.

**Tests.** `TestPinnedClientUsesOnlyItsKeyspace`, `TestPinnedPlanOutlastsAnErasedSource`, `TestGatewayServesOnlyThePinnedKeyspace`.
