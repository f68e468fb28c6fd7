package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestBridgeTableIsBoundedAndForgets(t *testing.T) {
	var table BridgeTable
	now := time.Now()
	table.AddReport(now, BridgeReport{Name: strings.Repeat("n", maxReportedNameBytes+1)})
	table.AddReport(now, BridgeReport{Certificates: make([]Certificate, maxReportedCertificateCount+1)})
	if list := table.ListReports(now); list == nil || len(list.Reports) != 0 {
		t.Fatalf("oversized reports left %+v, expected an empty list", list)
	}
	for index := range 4 * maxBridgeReportCount {
		table.AddReport(now, BridgeReport{Name: fmt.Sprint(index / 2)})
	}
	for age, expected := range map[time.Duration]int{0: maxBridgeReportCount, BridgeReportLifetime + 1: 0} {
		if count := len(table.ListReports(now.Add(age)).Reports); count != expected {
			t.Errorf("after %s the table has %d reports, expected %d", age, count, expected)
		}
	}
}
