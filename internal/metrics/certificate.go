package metrics

import (
	"context"
	"math"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
)

// AddCredentials makes requests describe credentials until ctx ends. Of several, they show the first to expire.
func (e *Exporter) AddCredentials(ctx context.Context, credentials *security.Credentials) {
	e.credentials.Store(credentials, nil)
	context.AfterFunc(ctx, func() { e.credentials.Delete(credentials) })
}

func (e *Exporter) writeCertificate(writer sampleWriter) {
	start, end, hasReloadFailed := 0.0, math.Inf(1), false
	for key := range e.credentials.Range {
		credentials := key.(*security.Credentials)
		if validity := credentials.GetValidity(); float64(validity.End.Unix()) < end {
			start, end = float64(validity.Start.Unix()), float64(validity.End.Unix())
		}
		hasReloadFailed = hasReloadFailed || credentials.GetReloadError() != nil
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
