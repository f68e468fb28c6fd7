package replication

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// BridgeReportLifetime is for how long a report counts. It spans many reports of a running bridge.
	BridgeReportLifetime = 2 * time.Second
	// These bound a BridgeTable.
	maxBridgeReportCount, maxReportedCertificateCount, maxReportedNameBytes = 32, 8, 1024
)

// Certificate is the validity of a certificate that a process uses.
type Certificate struct {
	// Name continues "the certificate".
	Name             string `field:"1" json:"name"`
	StartUnixSeconds int64  `field:"2" json:"start_unix_seconds"`
	EndUnixSeconds   int64  `field:"3" json:"end_unix_seconds"`
	// Process, if set, names the process on whose machine the certificate is a file.
	Process string `field:"5" json:"process,omitempty"`
	// IsExternal is true if it belongs to etcd's own PKI.
	IsExternal bool `field:"4" json:"is_external,omitempty"`
}

// BridgeReport is what a bridge tells the servers that it polls, because no command dials a bridge.
type BridgeReport struct {
	// Name is empty from a bridge of v0.3.0.
	Name         string        `field:"1" json:"name"`
	Certificates []Certificate `field:"2" json:"certificates,omitempty"`
}

// BridgeList holds the reports of the last BridgeReportLifetime, by name. A nil list is unknown, and not empty.
type BridgeList struct {
	Reports []BridgeReport `field:"1" json:"reports"`
}

// BridgeTable holds the reports that a server has received. Its zero value is empty.
type BridgeTable struct {
	mutex   sync.Mutex
	entries []bridgeEntry
}

type bridgeEntry struct {
	report     BridgeReport
	receivedAt time.Time
}

// AddReport ignores a report that exceeds the table's bounds.
func (t *BridgeTable) AddReport(now time.Time, report BridgeReport) {
	hasLongName := func(c Certificate) bool { return len(c.Name)+len(c.Process) > maxReportedNameBytes }
	if len(report.Name) > maxReportedNameBytes || len(report.Certificates) > maxReportedCertificateCount ||
		slices.ContainsFunc(report.Certificates, hasLongName) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry bridgeEntry) bool {
		return entry.report.Name == report.Name || now.Sub(entry.receivedAt) > BridgeReportLifetime
	})
	if len(t.entries) < maxBridgeReportCount {
		t.entries = append(t.entries, bridgeEntry{report, now})
	}
}

// ListReports never returns nil.
func (t *BridgeTable) ListReports(now time.Time) *BridgeList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var list BridgeList
	for _, entry := range t.entries {
		if now.Sub(entry.receivedAt) <= BridgeReportLifetime {
			list.Reports = append(list.Reports, entry.report)
		}
	}
	slices.SortFunc(list.Reports, func(a, b BridgeReport) int { return cmp.Compare(a.Name, b.Name) })
	return &list
}
