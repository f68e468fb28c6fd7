package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// A certificate is overdue for its renewal in the last sixth of its life. deploy/alerts.yaml has the same share.
	overdueDivisor = 6
	// migrationAllowance is how long preflight expects a certificate to last, however short its life.
	migrationAllowance = 7 * 24 * time.Hour
)

// isExpiring reports whether a certificate is overdue at now, or expires within minRemaining.
func isExpiring(start, end, now time.Time, minRemaining time.Duration) bool {
	return end.Sub(now) < max(minRemaining, end.Sub(start)/overdueDivisor)
}

// listExpiring describes those of validities that are expiring.
func listExpiring(validities []security.Validity, now time.Time, minRemaining time.Duration) (warnings []string) {
	for _, validity := range validities {
		if isExpiring(validity.Start, validity.End, now, minRemaining) {
			warnings = append(warnings,
				fmt.Sprintf("the certificate of %s expires at %s; next: cutover certs --renew, and copy its directory",
					validity.Identity, validity.End.UTC().Format(time.RFC3339)))
		}
	}
	return slices.Compact(warnings)
}

// listExpiringOfEtcd is listExpiring for the certificates of etcd's own PKI that observers have seen.
func listExpiringOfEtcd(now time.Time, minRemaining time.Duration, observers ...*orchestrator.Observer,
) (warnings []string) {
	for _, observer := range observers {
		for _, certificate := range observer.ListEtcdCertificates() {
			if isExpiring(certificate.NotBefore, certificate.NotAfter, now, minRemaining) {
				warnings = append(warnings,
					fmt.Sprintf("the certificate %q of %s expires at %s; next: replace its files",
						certificate.Subject, certificate.Name, certificate.NotAfter.UTC().Format(time.RFC3339)))
			}
		}
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

// checkCertificates covers this command's own certificate, and that of each server that it has reached.
func checkCertificates(credentials *security.Credentials, observer *orchestrator.Observer) (checks []core.Check) {
	now := time.Now()
	for _, warning := range slices.Concat(listExpiring(credentials.ListValidities(), now, migrationAllowance),
		listExpiringOfEtcd(now, migrationAllowance, observer)) {
		checks = append(checks, core.Check{Name: "certificate", Severity: core.SeverityWarning, Message: warning})
	}
	return checks
}
