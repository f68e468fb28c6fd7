package security

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestDeadlinesAreSpreadBeforeTheExpiry(t *testing.T) {
	now := time.Now()
	certificate := &x509.Certificate{NotBefore: now.Add(-100 * time.Hour), NotAfter: now.Add(100 * time.Hour)}
	minutes := map[time.Duration]bool{}
	for range 1000 {
		margin := certificate.NotAfter.Sub(chooseDeadline(certificate))
		if margin < 0 || margin > maxExpiryWindow {
			t.Fatalf("a deadline is %s before the expiry, expected 0 to %s", margin, maxExpiryWindow)
		}
		minutes[margin/time.Minute] = true
	}
	if len(minutes) < 30 {
		t.Errorf("1000 deadlines fall into %d minutes, expected most of 60", len(minutes))
	}
	certificate.NotAfter = now.Add(maxExpiryWindow / 2)
	if deadline := chooseDeadline(certificate); !deadline.Equal(certificate.NotAfter) {
		t.Errorf("a connection inside the window ends at %s, expected the expiry at %s", deadline, certificate.NotAfter)
	}
}
