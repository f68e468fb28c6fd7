package orchestrator

import "testing"

// idleDisk has refused no write, and has its value in free bytes.
type idleDisk int64

func (idleDisk) IsFull() bool { return false }

func (idleDisk) HasLogReserve() bool { return false }

func (d idleDisk) GetFreeBytes() int64 { return int64(d) }

func TestIdleDiskWithoutFreeSpaceIsFull(t *testing.T) {
	for freeBytes, expected := range map[idleDisk]bool{0: true, 20 << 10: true, 32 << 20: false} {
		if actual := isDiskFull(freeBytes); actual != expected {
			t.Errorf("isDiskFull = %t with %d free bytes, expected %t", actual, freeBytes, expected)
		}
	}
}

func TestLogLacksSpaceWithoutAQuorumOfWritableReplicas(t *testing.T) {
	free, exhausted := Replica{Name: "free"}, Replica{Name: "exhausted", IsDiskFull: true}
	reserved := Replica{Name: "reserved", IsDiskFull: true, HasLogReserve: true}
	for _, test := range []struct {
		replicas []Replica
		expected bool
	}{
		{[]Replica{free, free, exhausted}, false}, {[]Replica{reserved, reserved, exhausted}, false},
		{[]Replica{free, {}, {}}, false}, {[]Replica{free, exhausted, exhausted}, true},
		{[]Replica{free, exhausted, {}}, true},
	} {
		if actual := lacksLogSpace(test.replicas); actual != test.expected {
			t.Errorf("lacksLogSpace = %t for %+v, expected %t", actual, test.replicas, test.expected)
		}
	}
}
