package checkpoint

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newLoadedMachine returns keyCount keys, and as many uncompacted puts to random ones.
func newLoadedMachine(keyCount int) *state.Machine {
	machine, value, sequence := state.NewPrimary("source"), make([]byte, 480), kv.RequestSequence(0)
	putKey := func(index int) {
		sequence++
		machine.Apply(&state.Command{Request: &kv.Request{
			ID: kv.RequestID{Writer: 1, Sequence: sequence}, OldestPending: sequence,
			Op: kv.Op{Put: &kv.PutRequest{Key: fmt.Appendf(nil, "/state/%d/%d", index%10_000, index), Value: value}},
		}})
	}
	for _, index := range rand.Perm(keyCount) {
		putKey(index)
	}
	keys := machine.GetView(state.PeerState{}).Keys
	keys.Trim(keys.GetRevision())
	for range keyCount {
		putKey(rand.IntN(keyCount))
	}
	return machine
}

// BenchmarkLoad loads into memory that the process has not touched, as a restart does.
func BenchmarkLoad(b *testing.B) {
	for name, open := range map[string]func(string) (*disk.Store, error){"v1": diskv1.Open, "v2": diskv2.Open} {
		b.Run(name, func(b *testing.B) {
			store, err := open(b.TempDir())
			testsupport.RequireNoError(b, err)
			defer store.Close()
			root, err := Save(b.Context(), store, newLoadedMachine(500_000).Capture())
			testsupport.RequireNoError(b, err)
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory()
				b.StartTimer()
				_, err := Load(store, "source", root)
				testsupport.RequireNoError(b, err)
			}
		})
	}
}
