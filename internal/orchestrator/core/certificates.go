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
	var warnings []string
	for _, certificate := range certificates {
		start, end := time.Unix(certificate.StartUnixSeconds, 0), time.Unix(certificate.EndUnixSeconds, 0)
		if end.Sub(now) >= max(minRemaining, end.Sub(start)/overdueDivisor) {
			continue
		}
		remedy := "cutover certs --renew, and copy its directory"
		if certificate.IsExternal {
			remedy = "replace its files"
		}
		warnings = append(warnings, fmt.Sprintf("the certificate %s expires at %s; next: %s", certificate.Name,
			end.UTC().Format(time.RFC3339), remedy))
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}
