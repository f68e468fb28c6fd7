# A rename with new addresses drove a site twice

**Found by** a model that reviewed the known issues.

**Symptom.** A plan gave a site another name, and its nodes other addresses. Two machines raised the generation in turn,
so no recovery ran.

**Cause.** A [rename](bug-renamed-site.md) is recognized by the primary's addresses.

**Fix.** A site without a record is refused if its clusters show the keyspace and the epoch of another active site. If
no node answers during that review, its machine makes the same test, and sends nothing. The keyspace alone would also
refuse a backup that was restored as another site.

**Cost.** Such a change takes two plans: first the addresses, then the name.

**Test.** `core` TestRenameWithNewAddressesIsRefused.
