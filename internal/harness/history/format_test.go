package history

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestKeysMatchTheirBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keyspaces := Keyspaces{{"other", 1}, {"data", rapid.Uint64Range(1, 200).Draw(t, "prefix count")}}
		keys := rapid.Custom(func(t *rapid.T) Key {
			index := rapid.OneOf(rapid.Uint64Range(0, 120), rapid.Uint64Range(0, MaxKeyIndex)).Draw(t, "index")
			return rapid.SampledFrom([]Key{NewKey(1, index), NewLockKey(1, index)}).Draw(t, "key")
		})
		a, b := keys.Draw(t, "a"), keys.Draw(t, "b")
		textA, textB := keyspaces.AppendKey(nil, a), keyspaces.AppendKey(nil, b)
		if actual, expected := keyspaces.compareKeys(a, b), bytes.Compare(textA, textB); actual != expected {
			t.Fatalf("compareKeys(%s, %s) is %d; expected %d", textA, textB, actual, expected)
		}
		if b.IsLock() {
			textB = append(textB, "694d7a"...)
		}
		if parsed, ok := keyspaces.ParseKey(textB); !ok || parsed != b {
			t.Fatalf("ParseKey(%s) is %d, %t; expected %d", textB, parsed, ok, b)
		}
		for _, extent := range []ScopeType{ScopeKey, ScopePrefix, ScopeKeyspace} {
			isSameScope := keyspaces.normalizeScope(Scope{extent, a}) == keyspaces.normalizeScope(Scope{extent, b})
			if keyspaces.GetRange(Scope{extent, a}).Contains(textB) != isSameScope {
				t.Fatalf("scope %d of %s disagrees with its range about %s", extent, textA, textB)
			}
		}
	})
}

func TestParseKeyRejectsForeignKeys(t *testing.T) {
	for _, text := range []string{
		"", "/data/1", "data/1/11", "/data/2/11", "/data/1/011", "/data/1/11x", "/other/1/11",
		"/data/1/99999999999999991",
	} {
		if key, ok := (Keyspaces{{"data", 10}}).ParseKey([]byte(text)); ok {
			t.Errorf("ParseKey(%q) accepted it as %d", text, key)
		}
	}
}

func TestConcurrentRecordsSpanBlocks(t *testing.T) {
	const clientCount, getCount = 8, 5000
	directory, start := t.TempDir(), time.Now()
	writer, err := NewWriter(directory, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := NewWriter(directory, 0); err == nil {
		t.Error("a second Writer overwrote the shard")
	}
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			client := writer.StartClient(0, "group")
			for range getCount {
				writer.Return(writer.Invoke(&Invocation{Type: Get, Client: client, Scope: Scope{ScopeKey, keyA}}),
					&Reply{Outcome: OutcomeOK, Revision: 1})
			}
		})
	}
	clients.Wait()
	writer.EndScan(writer.BeginScan(Scan{Revision: 1, Final: true}))
	saveHistory(t, directory, &Manifest{
		Keyspaces: Keyspaces{{"data", 1}}, Sites: []Site{{}}, ShardCount: 1, LoadStart: start.Add(-time.Minute),
		LoadEnd: time.Now().Add(time.Minute),
	}, writer, writer)
	writer.RecordAnomaly(0, "a record after Close is discarded")
	if result := checkHistory(t, directory); !result.HasPassed() || result.ReadCount != clientCount*getCount {
		t.Errorf("expected a pass with %d reads, but found %d:\n%s", clientCount*getCount, result.ReadCount,
			formatResult(result))
	}
}

func TestDamagedHistoryIsRefused(t *testing.T) {
	const shardName = "shard-0001.history"
	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(replacement), 1) }
	}
	for _, test := range []struct {
		fileName string
		damage   func([]byte) []byte
		expected string
	}{
		{shardName, func(data []byte) []byte { return data[:len(data)-1] }, "was not closed"},
		{shardName, func(data []byte) []byte { return data[:fileHeaderBytes] }, "was not closed"},
		{shardName, func(data []byte) []byte { return append(data, 0) }, "follow the last record"},
		{shardName, replaceText("group_2", "group_3"), "checksum mismatch"},
		{shardName, replaceText("cutover", "CUTOVER"), "not a history file"},
		{shardName, replaceText("\n\x02", "\n\x03"), "version is 3"},
		{manifestFileName, replaceText(`"version": 2`, `"version": 3`), "version is 3"},
		{manifestFileName, func(data []byte) []byte {
			fields, _, _ := bytes.Cut(data, []byte(checksumPrefix))
			return appendChecksum(replaceText(`"shard_count": 2`, `"shard_count": 3`)(fields))
		}, "shard-0002.history"},
		{manifestFileName, replaceText(`"prefix_count": 2`, `"prefix_count": 0`), "prefix_count 0"},
	} {
		s := newScript(t)
		s.finishHistory()
		path := filepath.Join(s.directory, test.fileName)
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, test.damage(data), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Check(t.Context(), s.directory); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v; expected it to contain %q", err, test.expected)
		}
	}
}

func TestEveryFlippedBitOfAManifestIsRefused(t *testing.T) {
	s := newScript(t)
	s.finishHistory()
	file, err := os.OpenFile(filepath.Join(s.directory, manifestFileName), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := file.WriteAt(damaged, 0); err != nil {
			t.Fatal(err)
		}
		if _, err := loadManifest(s.directory); err == nil {
			t.Fatalf("the manifest loads with bit %d flipped:\n%s", bit, damaged)
		}
	}
}

func TestDroppedOrRepeatedBlockIsRefused(t *testing.T) {
	directory := t.TempDir()
	writer, err := NewWriter(directory, 0)
	if err != nil {
		t.Fatal(err)
	}
	for range 3 * blockBytes / 100 {
		writer.RecordAnomaly(0, strings.Repeat("x", 100))
	}
	saveHistory(t, directory, &Manifest{Sites: []Site{{}}, ShardCount: 1, LoadStart: time.Now(), LoadEnd: time.Now()},
		writer)
	data, err := os.ReadFile(getShardPath(directory, 0))
	if err != nil {
		t.Fatal(err)
	}
	getBlockEnd := func(start int) int {
		return start + blockHeaderBytes + int(binary.LittleEndian.Uint32(data[start:]))
	}
	start := getBlockEnd(fileHeaderBytes)
	end := getBlockEnd(start)
	for copyCount := range 3 {
		if err := os.WriteFile(getShardPath(directory, 0),
			slices.Concat(data[:start], bytes.Repeat(data[start:end], copyCount), data[end:]), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Check(t.Context(), directory); (err == nil) != (copyCount == 1) {
			t.Errorf("with %d copies of the second block the error is %v", copyCount, err)
		}
	}
}

// FuzzCheck passes arbitrary records, with a valid checksum, through the decoder and every
// check. Each must end in an error or a verdict.
func FuzzCheck(f *testing.F) {
	var manifest []byte
	for seed := range 4 {
		directory := simulateHistory(f, simulationConfig{
			seed: uint64(seed), shardCount: 1, clientCount: 2, keyCount: 4, operationCount: 24,
			observer: observerMode(seed),
		})
		data, err := os.ReadFile(getShardPath(directory, 0))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data[fileHeaderBytes+blockHeaderBytes:])
		if manifest, err = os.ReadFile(filepath.Join(directory, manifestFileName)); err != nil {
			f.Fatal(err)
		}
	}
	directory := f.TempDir()
	if err := os.WriteFile(filepath.Join(directory, manifestFileName), manifest, 0o600); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		header := []byte(fileMagic)
		for _, field := range []uint32{formatVersion, 0, uint32(len(records)), crc32.Checksum(records, checksumTable)} {
			header = binary.LittleEndian.AppendUint32(header, field)
		}
		if err := os.WriteFile(getShardPath(directory, 0), slices.Concat(header, records), 0o600); err != nil {
			t.Fatal(err)
		}
		if result, err := Check(t.Context(), directory); err == nil &&
			result.HasPassed() != (len(result.Violations) == 0) {
			t.Errorf("the verdict does not match the violations:\n%s", formatResult(result))
		}
	})
}
