package cli

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
)

func TestCheckFailsUnlessTheHistoryPasses(t *testing.T) {
	for _, isKeyLost := range []bool{false, true} {
		directory, key := t.TempDir(), history.NewKey(0, 0)
		writer, err := history.NewWriter(directory, 0)
		if err != nil {
			t.Fatal(err)
		}
		id := writer.Invoke(&history.Invocation{
			Type: history.Put, Client: writer.StartClient(0, "group"), Keys: []history.Key{key},
		})
		writer.Return(id, &history.Reply{Outcome: history.OutcomeOK, Revision: 2})
		scan := writer.BeginScan(history.Scan{Revision: 2, Final: true})
		if !isKeyLost {
			writer.RecordScanItems(scan,
				[]history.Item{{Key: key, Value: id, CreateRevision: 2, ModRevision: 2, Version: 1}})
		}
		writer.EndScan(scan)
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		now := time.Now()
		manifest := history.Manifest{
			Keyspaces: history.Keyspaces{{Name: "data", PrefixCount: 1}}, Sites: []history.Site{{}}, ShardCount: 1,
			LoadStart: now, LoadEnd: now,
		}
		if err := manifest.Save(directory); err != nil {
			t.Fatal(err)
		}

		var output bytes.Buffer
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"check", directory, "--json"})
		commandErr := command.ExecuteContext(t.Context())
		var result history.Result
		if err := json.Unmarshal(output.Bytes(), &result); err != nil {
			t.Fatalf("output is not JSON: %v; the command returned %v", err, commandErr)
		}
		if (commandErr != nil) != isKeyLost || result.InvariantsPassed == isKeyLost {
			t.Errorf("with isKeyLost=%t, the error is %v and invariants_passed is %t", isKeyLost, commandErr,
				result.InvariantsPassed)
		}
	}
}
