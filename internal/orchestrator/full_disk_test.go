package orchestrator

import "testing"

// idleDisk has refused no write, and has its value in free bytes.
type idleDisk int64

func (idleDisk) IsFull() bool { return false }

func (d idleDisk) GetFreeBytes() int64 { return int64(d) }

func TestIdleDiskWithoutFreeSpaceIsFull(t *testing.T) {
	for freeBytes, expected := range map[idleDisk]bool{0: true, 20 << 10: true, 32 << 20: false} {
		if actual := isDiskFull(freeBytes); actual != expected {
			t.Errorf("isDiskFull = %t with %d free bytes, expected %t", actual, freeBytes, expected)
		}
	}
}
