package orchestrator

import (
	"time"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

// ListCertificates returns those that the site's bridges report, and those of etcd's own PKI as far as this process has
// seen them.
func (o *Observer) ListCertificates() []replication.Certificate {
	certificates := o.GetObservation().ListBridgeCertificates()
	if o.adapter != nil {
		certificates = append(certificates, o.adapter.ListCertificates()...)
	}
	return certificates
}

func (s *server) listRecordingObservers() (observers []*Observer) {
	for _, name := range s.log.getSnapshot().ListActiveSites() {
		value, _ := s.recorders.Load(name)
		if recorder, found := value.(*siteRecorder); found && recorder.observer.Load() != nil {
			observers = append(observers, recorder.observer.Load())
		}
	}
	return observers
}

// listCertificateFiles returns the certificates of etcd's PKI on this machine, for the sites that have had a step.
func (s *server) listCertificateFiles() (certificates []replication.Certificate) {
	for _, observer := range s.listRecordingObservers() {
		if observer.adapter != nil {
			certificates = append(certificates, observer.adapter.Files.ListCertificates("replica "+s.config.Name)...)
		}
	}
	return certificates
}

// listExpiringCertificates returns the warnings that the status command would print on this machine.
func (s *server) listExpiringCertificates() []string {
	certificates := metrics.DescribeValidities(s.config.Credentials.ListValidities()...)
	for _, observer := range s.listRecordingObservers() {
		certificates = append(certificates, observer.ListCertificates()...)
	}
	return core.ListExpiring(certificates, time.Now(), 0)
}
