package history

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var seedCount = flag.Int("seeds", 24, "number of simulated histories to check")

func checkHistory(t testing.TB, directory string) *Result {
	t.Helper()
	result, err := Check(t.Context(), directory)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func formatResult(result *Result) string {
	var text strings.Builder
	_ = result.WriteText(&text) // A strings.Builder cannot fail.
	return text.String()
}

func newSimulationConfig(seed int) simulationConfig {
	return simulationConfig{
		seed: uint64(seed), shardCount: 1 + seed%3, clientCount: 20, keyCount: []int{4, 300}[seed/4%2],
		operationCount: 2500,
		clockError:     []microseconds{0, 0, 20 * millisecond}[seed/8%3],
	}
}

func TestValidHistoriesPass(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := newSimulationConfig(seed)
			config.observer = observerMode(seed) % observerModeCount
			result := checkHistory(t, simulateHistory(t, config))
			if !result.HasPassed() {
				t.Fatal(formatResult(result))
			}
			if result.UnknownOutcomeCount == 0 || config.observer != observerNever && result.ExpiredLeaseCount == 0 {
				t.Errorf("expected unknown outcomes and expired leases:\n%s", formatResult(result))
			}
			if config.observer == observerAlways && result.UnresolvedRevisionCount != 0 ||
				config.observer == observerNever && result.UnresolvedRevisionCount == 0 {
				t.Errorf("%d unresolved revisions with observer mode %d", result.UnresolvedRevisionCount,
					config.observer)
			}
		})
	}
}

func TestStoreBugsNameTheirPromise(t *testing.T) {
	for _, test := range []struct {
		name    string
		bug     storeBug
		promise string
		isLimit bool
	}{
		{"lost write", bugLostWrite, "P1", false},
		{"corrupt field in a read", bugCorruptRead, "P1", false},
		{"corrupt field in an event", bugCorruptEvent, "P3", false},
		{"stale read", bugStaleRead, "P2", false},
		{"dropped event", bugDroppedEvent, "P3", false},
		{"repeated event", bugRepeatedEvent, "P3", false},
		{"double lock", bugDoubleLock, "P4", false},
		{"stalled write", bugStalledWrite, "P5", true},
		{"repeated put", bugRepeatedPut, "P6", false},
		{"early expiry", bugEarlyExpiry, "P7", false},
		{"lease that never expires", bugImmortalLease, "P7", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount / 4 {
				config := newSimulationConfig(seed * 7)
				config.bug = test.bug
				result := checkHistory(t, simulateHistory(t, config))
				isNamed := slices.ContainsFunc(result.Violations, func(v Violation) bool {
					return v.Promise == test.promise
				})
				if !isNamed || result.HasPassed() || result.InvariantsPassed != test.isLimit {
					t.Fatalf("seed %d: expected a violation of %s:\n%s", config.seed, test.promise,
						formatResult(result))
				}
			}
		})
	}
}

// BenchmarkCheck has two sizes, to show that the time for each record stays constant.
func BenchmarkCheck(b *testing.B) {
	for _, operationCount := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint("operations=", operationCount), func(b *testing.B) {
			directory := simulateHistory(b, simulationConfig{
				shardCount: 8, clientCount: operationCount / 200, keyCount: operationCount / 4,
				operationCount: operationCount,
			})
			b.ReportAllocs()
			var result *Result
			for b.Loop() {
				result = checkHistory(b, directory)
				if !result.HasPassed() {
					b.Fatal(formatResult(result))
				}
			}
			b.ReportMetric(float64(result.RecordCount), "records")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(result.RecordCount), "ns/record")
		})
	}
}

func BenchmarkRecordGet(b *testing.B) {
	writer, err := NewWriter(b.TempDir(), 0)
	if err != nil {
		b.Fatal(err)
	}
	client, key := writer.StartClient(0, "group"), NewKey(dataKeyspace, 1_000_000)
	for b.Loop() {
		id := writer.Invoke(&Invocation{Type: Get, Client: client, Scope: Scope{ScopeKey, key}})
		writer.Return(id, &Reply{
			Outcome: OutcomeOK, Revision: 5_000_000, Items: []Item{{key, id, 1000, 4_000_000, 3, 0}},
		})
	}
	if err := writer.Close(); err != nil {
		b.Fatal(err)
	}
}
