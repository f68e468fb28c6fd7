package metrics

import (
	"math"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
)

// SetCredentials makes every later request describe credentials, which is nil for plaintext.
func (e *Exporter) SetCredentials(credentials *security.Credentials) {
	e.credentials.Store(credentials)
}

func writeCertificate(writer sampleWriter, credentials *security.Credentials) {
	start, end := 0.0, math.Inf(1)
	if credentials != nil {
		validity := credentials.GetValidity()
		start, end = float64(validity.Start.Unix()), float64(validity.End.Unix())
	}
	writer.writeGauge("certificate_start_timestamp_seconds", "Unix time from which the certificate is valid.", start)
	writer.writeGauge("certificate_expiry_timestamp_seconds",
		"Unix time at which the certificate or its authority expires.", end)
	writer.writeFlag("certificate_reload_failed",
		"Whether a file of the identity directory is invalid, and so not in use.", credentials.GetReloadError() != nil)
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
