package cli

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

// migrationAllowance is how long preflight expects a certificate to last, however short its life.
const migrationAllowance = 7 * 24 * time.Hour

// listCertificates covers this command's own certificate, that of each server that it has reached, and those that the
// servers report.
func listCertificates(
	credentials *security.Credentials, replicas core.OrchestratorView, observers ...*orchestrator.Observer,
) []replication.Certificate {
	certificates := slices.Concat(metrics.DescribeValidities(credentials.ListValidities()...), replicas.Certificates)
	for _, observer := range observers {
		certificates = append(certificates, observer.ListCertificates()...)
	}
	return certificates
}

func checkCertificates(certificates []replication.Certificate) (checks []core.Check) {
	for _, warning := range core.ListExpiring(certificates, time.Now(), migrationAllowance) {
		checks = append(checks, core.Check{Name: "certificate", Severity: core.SeverityWarning, Message: warning})
	}
	return checks
}
