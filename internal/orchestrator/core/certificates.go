package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// A certificate is overdue for its renewal in the last sixth of its life. deploy/alerts.yaml has the same share.
const overdueDivisor = 6

// ListExpiring describes those of certificates that are overdue at now, or expire within minRemaining.
func ListExpiring(certificates []replication.Certificate, now time.Time, minRemaining time.Duration) []string {
	processes := map[replication.Certificate][]string{}
	for _, certificate := range certificates {
		process := certificate.Process
		certificate.Process = ""
		processes[certificate] = append(processes[certificate], process)
	}
	var warnings []string
	for certificate, names := range processes {
		start, end := time.Unix(certificate.StartUnixSeconds, 0), time.Unix(certificate.EndUnixSeconds, 0)
		if end.Sub(now) >= max(minRemaining, end.Sub(start)/overdueDivisor) {
			continue
		}
		if names = slices.Compact(slices.Sorted(slices.Values(names))); names[0] == "" {
			names = names[1:]
		}
		expiry := end.UTC().Format(time.RFC3339)
		if len(names) > 0 {
			expiry += " on " + formatList(names)
		}
		remedy := "cutover certs --renew, and copy its directory"
		if certificate.IsExternal {
			remedy = "replace its files"
		}
		warnings = append(warnings, fmt.Sprintf("the certificate %s expires at %s; next: %s", certificate.Name,
			expiry, remedy))
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}
