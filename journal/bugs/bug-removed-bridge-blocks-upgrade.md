# A removed bridge held the feature version

**Found by** a model tester of the operator's tools.

**Symptom.** In sync mode a bridge was removed from the plan. After an upgrade of every process the feature version stayed at 2.

**Cause.** The primary's leader needs an answer from every relay of the link, and only a seed, in async mode, replaces that list.

**Fix.** A bridge adds the relays of its own plan to each confirmation. The leader does not wait for a silent relay that every answering bridge omits.
A command that edits the link was no option, because it would need the version that it is to enable. Ignoring any silent bridge would make an older one exit after a short partition.

**Cost.** Two addresses for each bridge in every confirmation.

**Test.** `TestUpgradeWaitsOnlyForPlannedBridges`.
