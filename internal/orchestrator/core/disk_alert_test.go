package core

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStatusNamesNodeWithFullDisk(t *testing.T) {
	s := newSimulation(t, 1)
	s.target.modifyStatus = func(status *replication.Status) { status.IsDiskFull = status.Node == "n3" }
	if alerts := s.describeSite().Alerts; len(alerts) != 1 || alerts[0].Kind != AlertDiskFull ||
		!strings.Contains(alerts[0].Message, "n3") {
		t.Fatalf("alerts = %+v, expected one of kind %s that names n3", alerts, AlertDiskFull)
	}
}
