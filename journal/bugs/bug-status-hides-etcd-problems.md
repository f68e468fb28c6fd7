# status hid three facts about an etcd site

**Found by** a model tester.

**Symptom.** It passed while a NOSPACE alarm refused every put, and showed 0 direct clients of the source. A gateway
without the standby blocked the reattach and `rollback all`, and was listed as serving.

**Cause.** The adapter ignored `StatusResponse.Errors`, a missing count was printed as 0, and a gateway's contact with
the standby reached only the gates.

**Fix.** The alarm raises `database_full`, and the count is a dash. That gateway raises `gateway_down`, and is not
serving in sync mode. It still blocks those steps, which would leave its clients without service.

**Cost.** None.

**Test.** `core` TestAdapterReportsRaiseAlerts; `etcd` TestAdapterKeepsWhatMembersReport; `cli`
TestUnknownSourceCountIsADash.
