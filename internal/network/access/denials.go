package access

import (
	"log/slog"
	"sync"
	"time"
)

const (
	// maxIdentityCount bounds a DenialLog. Further identities count as otherIdentities.
	maxIdentityCount = 1024
	otherIdentities  = "other"
	logInterval      = time.Second
)

// ProcessDenials holds the denials of this process.
var ProcessDenials DenialLog

// DenialLog counts the denials of each identity, and logs one in each logInterval. The zero value logs nothing.
type DenialLog struct {
	mutex   sync.Mutex
	logger  *slog.Logger
	records map[string]denialRecord
}

type denialRecord struct {
	count    int64
	loggedAt time.Time
}

// SetLogger makes logger receive later denials.
func (l *DenialLog) SetLogger(logger *slog.Logger) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.logger = logger
}

// GetCounts returns the number of denials of each identity.
func (l *DenialLog) GetCounts() map[string]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := make(map[string]int64, len(l.records))
	for identity, record := range l.records {
		counts[identity] = record.count
	}
	return counts
}

func (l *DenialLog) record(identity string, denial error) {
	l.mutex.Lock()
	if l.records == nil {
		l.records = map[string]denialRecord{}
	}
	if _, found := l.records[identity]; !found && len(l.records) >= maxIdentityCount {
		identity = otherIdentities
	}
	record, logger := l.records[identity], l.logger
	record.count++
	isDue := time.Since(record.loggedAt) >= logInterval
	if isDue {
		record.loggedAt = time.Now()
	}
	l.records[identity] = record
	l.mutex.Unlock()
	if isDue && logger != nil {
		logger.Warn("denied a request", "identity", identity, "error", denial, "denied_count", record.count)
	}
}
