# An import merged adjacent revision gaps

**Found by** a model tester.

**Symptom.** After two restarts without a write between them, the revision between the gaps read as compacted after a
backup and an import.

**Cause.** `skipTo` made one gap of all revisions without an event.

**Fix.** It ends a gap where the metadata does.

**Cost.** None.

**Test.** `backup` TestImportKeepsTheRevisionBetweenTwoBumps.
