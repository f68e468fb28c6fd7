package replication_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestEnumsAreWordsInJSON(t *testing.T) {
	type enums struct {
		Mode  replication.Mode
		Phase replication.Phase
		Link  replication.LinkState
		Kind  replication.TransitionKind
	}
	value := enums{replication.ModeSync, replication.PhaseDiverged, replication.LinkBroken, replication.ForcedRollback}
	const expected = `{"Mode":"sync","Phase":"diverged","Link":"broken","Kind":"forced rollback"}`
	if text, err := json.Marshal(value); err != nil || string(text) != expected {
		t.Errorf("encoded %s, expected %s; error: %v", text, expected, err)
	}
	var decoded enums
	if err := json.Unmarshal([]byte(expected), &decoded); err != nil || decoded != value {
		t.Errorf("decoded %+v, expected %+v; error: %v", decoded, value, err)
	}
	if err := json.Unmarshal([]byte(`{"Mode":"fast"}`), &decoded); err == nil ||
		!strings.Contains(err.Error(), `"async"`) {
		t.Errorf("an unknown mode gave %v, expected an error that lists the modes", err)
	}
}
