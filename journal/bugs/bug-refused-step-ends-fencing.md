# A refused step replaced an idle site's clusters

**Found by** a model tester of the operator's tools. After a refused `seed` for the next migration, a restored source was not fenced and acknowledged writes. A refused wrong `version` left a false alert.

**Cause.** An idle site stores a step's plan before any gate runs.

**Fix.** The site keeps the replaced plan and record until the step ends, and a refusal restores them, unless a later epoch was adopted or another step accepted meanwhile. A check before the log entry would have had only 0.4 s, too little for a distant site.

**Cost.** The earlier clusters are not observed while the step waits for its gate or for an earlier site.

**Test.** `core` TestRefusedStepKeepsTheClustersOfAnIdleSite.
