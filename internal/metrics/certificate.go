package metrics

import (
	"context"
	"math"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
)

// AddCredentials makes requests describe credentials until ctx ends. Of several, they show the first to expire.
func (e *Exporter) AddCredentials(ctx context.Context, credentials *security.Credentials) {
	e.credentials.Store(credentials, nil)
	context.AfterFunc(ctx, func() { e.credentials.Delete(credentials) })
}

// SetCertificateFiles makes requests also describe the certificates of etcd's PKI that listFiles returns.
func (e *Exporter) SetCertificateFiles(listFiles func() []replication.Certificate) {
	e.listFiles.Store(&listFiles)
}

// ListCertificates returns the process's own certificates.
func (e *Exporter) ListCertificates() (certificates []replication.Certificate) {
	for key := range e.credentials.Range {
		certificates = append(certificates, DescribeValidities(key.(*security.Credentials).GetValidity())...)
	}
	if listFiles := e.listFiles.Load(); listFiles != nil {
		certificates = append(certificates, (*listFiles)()...)
	}
	return certificates
}

// DescribeValidities converts validities to the form in which processes report them.
func DescribeValidities(validities ...security.Validity) (certificates []replication.Certificate) {
	for _, validity := range validities {
		certificates = append(certificates, replication.Certificate{
			Name: "of " + validity.Identity.String(), StartUnixSeconds: validity.Start.Unix(),
			EndUnixSeconds: validity.End.Unix(),
		})
	}
	return certificates
}

func (e *Exporter) writeCertificate(writer sampleWriter) {
	start, end, hasReloadFailed := 0.0, math.Inf(1), false
	for _, certificate := range e.ListCertificates() {
		if float64(certificate.EndUnixSeconds) < end {
			start, end = float64(certificate.StartUnixSeconds), float64(certificate.EndUnixSeconds)
		}
	}
	for key := range e.credentials.Range {
		hasReloadFailed = hasReloadFailed || key.(*security.Credentials).GetReloadError() != nil
	}
	writer.writeGauge("certificate_start_timestamp_seconds", "Unix time from which the certificate is valid.", start)
	writer.writeGauge("certificate_expiry_timestamp_seconds",
		"Unix time at which the certificate or its authority expires.", end)
	writer.writeFlag("certificate_reload_failed",
		"Whether a file of the identity directory is invalid, and so not in use.", hasReloadFailed)
}

// writeDenials also writes a sample without an identity, so that the metric exists before the first denial.
func writeDenials(writer sampleWriter) {
	counts := access.ProcessDenials.GetCounts()
	counts[""] = 0
	for identity, count := range counts {
		writer.addLabel("identity", identity).
			writeCounter("denied_requests_total", "Requests and watches beyond the limits of a client's certificate.",
				count)
	}
}
