package etcd

import (
	"errors"
	"testing"
)

func TestInitNamesAnOldRelease(t *testing.T) {
	client := (&scriptedMember{version: "3.5.6"}).connect(t)
	connections := &Connections{Site: Site{Clusters: [2]Cluster{client}, Clock: SystemClock{}},
		Clients: [2]*Client{client}}
	if _, err := connections.WaitForSource(t.Context()); !errors.Is(err, ErrOldRelease) {
		t.Errorf("the wait for the source returned %v, expected %v", err, ErrOldRelease)
	}
}
