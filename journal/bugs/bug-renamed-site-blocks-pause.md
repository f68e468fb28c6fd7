# A renamed site in the plan file blocked every pause

**Found by** a model tester of the operator's tools. With the first of two migrating sites renamed in the file, `pause` paused neither, and the second was promoted.

**Cause.** The check against two names for one site also refused stopping steps, and one refusal halted the later sites.

**Fix.** A stopping step goes to the name under which those clusters are migrating. A refused pause no longer halts later sites.

**Cost.** The new name is stored as an inactive site, so that the command can follow its step.

**Test.** `core` TestStoppingStepsReachASiteThatThePlanRenames.
