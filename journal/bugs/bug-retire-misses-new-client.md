# Retire cut off a source-only client that started during the step

**Found by** the model that wrote [the fix for churn](bug-retire-refused-under-churn.md), which caused it. On real processes, a source-only lease holder and a gateway-only one
started together on one host while `retire` waited for another stream, and the source was retired.

**Cause.** The streams of a client that started during the step did not count, and a host that had once been without a stream was never examined again.

**Fix.** A client that starts in the first 10 s makes its host pass again, at a time when that client has had 2.5 s to open its streams, unless the step ends sooner.
A stream that is still on the source 10 s after the client's start refuses the step. On real processes that case is now refused, and a new client that lists both passes (one run each).

**Failed attempt.** Exempting only hosts on which a client had exited. In `shape-lease-churn.yaml` a new client often has another address, so 9 hosts were still pending after 10 s.

**Left open.** A client that lists both needs several seconds to move its streams. Where clients start on 10 hosts in 10 s, one is always that new, so a gate that passes at all must ignore it.
Such clients, and those that start after the first 10 s, are still missed if a gateway-only client of their host starts with them.

**Cost.** Occasional client starts can prolong a retire to 20 s.

**Test.** The cases of a new client in `TestRetireWaitsForStreamsToLeaveOnce`, and `TestRetireEndsWhileClientsKeepStartingOnNewHosts`.
