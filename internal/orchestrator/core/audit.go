package core

import (
	"slices"
	"strings"
	"time"
)

const (
	// MaxAuditCount is how many of its latest audit records a site keeps.
	MaxAuditCount = 2048
	// maxAuditTextBytes bounds each text of an audit record.
	maxAuditTextBytes = 512
	// OutcomeDecided marks an audit record of an epoch change.
	OutcomeDecided Outcome = "decided"
)

// Origin says who caused a log entry. The leader sets it; a request cannot.
type Origin struct {
	Time time.Time `json:"time"`
	// Identity is that of the caller's certificate, or empty without TLS.
	Identity string `json:"identity,omitempty"`
	Address  string `json:"address,omitempty"`
}

// AuditRecord is a step that someone ordered, or an epoch change that the orchestrator decided.
type AuditRecord struct {
	Origin
	Site    string  `json:"site"`
	Step    string  `json:"step"`
	Outcome Outcome `json:"outcome"`
	Message string  `json:"message,omitempty"`
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxAuditTextBytes)], ""))
}

func (s *SiteState) appendAudit(origin Origin, step string, outcome Outcome, message string) {
	kept := s.Audit[max(0, len(s.Audit)+1-MaxAuditCount):]
	s.Audit = append(slices.Clip(kept), AuditRecord{
		Origin: origin, Site: s.Site.Name, Step: truncateText(step), Outcome: outcome, Message: truncateText(message),
	})
}

// completeAudit gives the outcome of the running operation to everyone who ordered it.
func (s *SiteState) completeAudit(outcome Outcome, message string) {
	s.Audit = slices.Clone(s.Audit)
	for index := range s.Audit {
		if record := &s.Audit[index]; record.Outcome == OutcomeRunning {
			record.Outcome, record.Message = outcome, truncateText(message)
		}
	}
}
