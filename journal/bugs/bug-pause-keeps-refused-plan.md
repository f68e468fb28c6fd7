# A pause kept the plan of a refused step

**Found by** a model tester of the operator's tools. After a retire, `pause` arrived while `seed` with the next plan waited for its gate. The seed was refused, but the retired source was no longer observed. Restored, it served old data.

**Cause.** Any other accepted step cleared the state that a refusal restores.

**Fix.** A `pause` or `resume` that does not replace the plan keeps it.

**Cost.** None.

**Test.** `core` TestPauseDuringARefusedStepKeepsTheRetiredClusters.
