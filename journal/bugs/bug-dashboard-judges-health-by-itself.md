# The dashboard was green for blocked sites

**Found by** a model tester in Chromium, on three sites.

| Symptom | Cause | Fix |
|---|---|---|
| After a failed run and a `pause`, three sites were done. | A pause was the latest step. It also cleared `undone` and the metric of an interrupted step. | The last step skips pauses and resumes. |
| Blocked sites were in a green total, and lost nodes showed nowhere. | The page counted only steps and alerts. | It shows the [site's health](../site-health.md). |
| Paused clients read `no clients`. | The page omitted them. | It counts them. A count that lacks a server's answer is `-` or `N+`, also in `status`, and such a 0 is no sample of a metric. |
| Nothing showed that a retired source had lost every gateway. | Only dedicated gateways were checked. | `gateway_down` while a retired node runs, and a warning otherwise, because the manual then lets the bridges stop. |
| Each refresh reset scrolling and the focus. | It replaced the page. | It updates the elements in place. |
| A move of `etcd-gateway` without clients showed 0/16. | It counted the servers' own sessions. | It counts as `status` does. The pace is unchanged. |
| A queued site had a green rollback. | A queued step counted as something to undo. | It does not. |
| The last recovery had no time, and outlasted a cancel. | It was only a text. | It has a time, and a cancel clears it. |

**Cost.** None was measured; no request's path changed.

**Test.** `dashboard` health_test.go and TestRefreshKeepsTheScrollPositionsAndTheFocus; `core` site_health_test.go; `cli`
status_health_test.go.
