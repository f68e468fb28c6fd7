package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// A certificate is overdue for its renewal in the last sixth of its life. deploy/alerts.yaml has the same share.
	overdueDivisor = 6
	// migrationAllowance is how long preflight expects a certificate to last, however short its life.
	migrationAllowance = 7 * 24 * time.Hour
)

// listExpiring describes the certificates that are overdue at now, or expire within minRemaining.
func listExpiring(validities []security.Validity, now time.Time, minRemaining time.Duration) (warnings []string) {
	for _, validity := range validities {
		if validity.End.Sub(now) < max(minRemaining, validity.End.Sub(validity.Start)/overdueDivisor) {
			warnings = append(warnings, fmt.Sprintf("the certificate of %s expires at %s; next: cutover certs --renew, and copy its directory",
				validity.Identity, validity.End.UTC().Format(time.RFC3339)))
		}
	}
	return slices.Compact(warnings)
}

// checkCertificates covers this command's own certificate, and that of each server that it has reached.
func checkCertificates(credentials *security.Credentials) (checks []core.Check) {
	for _, warning := range listExpiring(credentials.ListValidities(), time.Now(), migrationAllowance) {
		checks = append(checks, core.Check{Name: "certificate", Severity: core.SeverityWarning, Message: warning})
	}
	return checks
}
