# The onset of an even overload moved clients

**Found by** [the overload simulation](../overload-simulation.md): with seeds 7 and 9, a few of 600 clients left a node although all nodes were overloaded.

**Cause.** A node compared its current delay with the shared slowness, which lags: the other nodes sample at other times, and their estimates grow at a bounded rate.
In seed 9 the first node measured 216, 348 and 460 ms while the shared slowness was 1, 52 and 154 ms.

**Fix.** The leaving share accumulates as before, but is announced only from 500 ms after it rose from 0. An overload of all nodes has reset it by then.

**Failed attempt.** Comparing the node's own slowness estimate, which grows as the others' do, fixed seed 7 but not seed 9.

**Cost.** The first clients of a slow node, at most a fifth, leave up to 500 ms later. The rule for a paused node is unchanged.

**Test.** `admission` TestNoClientLeavesTheFirstNodeToMeasureAnEvenOverload. The simulation passes seeds 1 to 11.
