package cli

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestUnknownSourceCountIsADash(t *testing.T) {
	var table strings.Builder
	host := core.EtcdHost{Host: "10.0.0.1", GatewayCount: 2, IsSourceUnknown: true}
	writeEtcdHostTable(&table, []core.EtcdHost{host, host}, 1)
	if strings.Count(table.String(), "\t-\t2") != 2 {
		t.Errorf("the table is %q, expected a dash before the gateways' count in both rows", table.String())
	}
}
