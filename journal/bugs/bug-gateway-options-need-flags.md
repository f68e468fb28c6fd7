# Two functions of a gateway needed a further flag

**Found by** a model tester.

**Symptom.** `MemberList` failed on a gateway without a plan. With a plan, `--debug-listen` beyond loopback needed `--identity`, although the plan had certificates. A bridge had the second fault too.

**Cause.** The list began only with the plan's addresses, and the debug listener read only the flag.

**Fix.** Such a gateway lists itself and the topology's gateways, if one of those is dedicated. The debug listener finds its identity as the server does.

**What stays.** Without a dedicated gateway `MemberList` still refuses. The topology then names only bridges, which stop after a retire, and clientv3 would replace its working endpoints with theirs.

**Tests.** `TestGatewayWithoutAPlanListsTheDedicatedGateways` and `TestDebugListenerUsesThePlansCertificates`.
