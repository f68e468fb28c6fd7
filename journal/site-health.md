# One function grades a site

## Problem

`status --check` tested three conditions of its own, and the dashboard's totals two others. A tester saw exit code 3
beside a green total, and no sign of two lost nodes ([the finds](bugs/bug-dashboard-judges-health-by-itself.md)). An
earlier fix had added columns to the page, which left the two rules apart.

## Decision

`assessHealth` gives each status one of four levels and a reason. The text, the JSON, the exit code and the page only
format it. The page takes a missing level for a problem.

| Option | Why not, or why |
|---|---|
| A lost node raises an alert | Every rolling restart would fail `--check` and page through `CutoverSiteAlert`. |
| `--check` exits with 1 for a warning | The manual promises 0 without an alert, and scripts use it during restarts. |
| **A warning is shown, and exits with 0** | Chosen. |
| Unresponsive clients make a warning | They say nothing of the site, and a crashed client would cause one. The group's row has them. |
| The metrics get the level too | The rules already have each of its inputs, with their own delays. |

A server counts only in the phases that need it: no standby before a seed, and no source after a retire. A stalled log
is an outage during a migration, like a missing leader, because no recovery would run.

The command and a replica can still differ, because each grades what it reaches. A replica knows only its own disk.
