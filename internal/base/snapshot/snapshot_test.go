package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var stockVersions = []string{"3.4", "3.5", "3.6", "3.7"}

func readFixture(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", "etcd-"+name+".db"))
	testsupport.RequireNoError(t, err)
	return data
}

type decodedFile struct {
	*Reader
	events []kv.Event
	leases []Lease
}

// decodeFile reads everything in data. It reads each event a second time by its location.
func decodeFile(data []byte) (decoded decodedFile, err error) {
	if decoded.Reader, err = NewReader(bytes.NewReader(data), int64(len(data))); err != nil {
		return decoded, err
	}
	return decoded, errors.Join(decoded.ScanEvents(func(event *kv.Event, location Location) error {
		located, err := decoded.ReadEvent(location, make([]byte, location.GetByteCount()))
		if err != nil || !bytes.Equal(appendEvent(nil, &located), appendEvent(nil, event)) ||
			located.KV.ModRevision != event.KV.ModRevision {
			panic(fmt.Sprintf("location %+v holds %+v with error %v, expected %+v", location, located, err, event))
		}
		decoded.events = append(decoded.events, located)
		return nil
	}), decoded.ScanLeases(func(lease Lease) error {
		lease.Extension = bytes.Clone(lease.Extension)
		decoded.leases = append(decoded.leases, lease)
		return nil
	}))
}

func encodeFile(t testing.TB, contents Contents, events []kv.Event) []byte {
	t.Helper()
	contents.ScanEvents = func(visit func(*kv.Event) error) error {
		for index := range events {
			if err := visit(&events[index]); err != nil {
				return err
			}
		}
		return nil
	}
	var output bytes.Buffer
	testsupport.RequireNoError(t, Write(&output, contents))
	return output.Bytes()
}

func appendHash(database []byte) []byte {
	hash := sha256.Sum256(database)
	return append(slices.Clip(database), hash[:]...)
}

// updateWithBbolt returns the snapshot after update, once bbolt has checked the database.
func updateWithBbolt(t *testing.T, data []byte, update func(*bbolt.Tx) error) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "db")
	testsupport.RequireNoError(t, os.WriteFile(path, data[:len(data)-sha256.Size], 0o600))
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	testsupport.RequireNoError(t, err)
	defer database.Close()
	checkDatabase := func(transaction *bbolt.Tx) (err error) {
		for problem := range transaction.Check() {
			err = errors.Join(err, problem)
		}
		return err
	}
	var output bytes.Buffer
	testsupport.RequireNoError(t,
		errors.Join(database.View(checkDatabase), database.Update(update), database.View(checkDatabase)))
	testsupport.RequireNoError(t, database.View(func(transaction *bbolt.Tx) error {
		_, err := transaction.WriteTo(&output)
		return err
	}))
	return appendHash(output.Bytes())
}

// newEvents returns count events, three in each revision from 2 on, with tombstones and some values of several pages.
func newEvents(count, valueBytes int) (events []kv.Event) {
	for index := range count {
		pair := kv.KeyValue{Key: fmt.Appendf(nil, "key-%d", index), ModRevision: kv.Revision(2 + index/3)}
		if index%7 == 3 {
			events = append(events, kv.Event{Type: kv.EventDelete, KV: pair})
			continue
		}
		pair.CreateRevision, pair.Version, pair.Lease = 2, int64(1+index), kv.LeaseID(index%3-1)
		pair.Value = bytes.Repeat([]byte{byte(index)}, valueBytes)
		if index%1000 == 1 {
			pair.Value = make([]byte, 3*writtenPageBytes)
		}
		events = append(events, kv.Event{KV: pair})
	}
	return events
}

func TestStockSnapshotsAreRead(t *testing.T) {
	expected := []string{
		"3 put b=1 created 3 version 1", "4 put a=2 created 2 version 2", "5 put e=1 created 5 version 1",
		"6 put leased=1 created 6 version 1",
		"7 put d=1 created 7 version 1", "7 put c=1 created 7 version 1", "7 delete b",
		"8 put large=" + strings.Repeat("0", 10_000) + " created 8 version 1", "9 put c=2 created 7 version 2",
	}
	for _, version := range stockVersions {
		decoded, err := decodeFile(readFixture(t, version))
		testsupport.RequireNoError(t, err)
		var actual []string
		for _, event := range decoded.events {
			pair := event.KV
			text := fmt.Sprintf("%d put %s=%s created %d version %d", pair.ModRevision, pair.Key, pair.Value,
				pair.CreateRevision, pair.Version)
			if event.Type == kv.EventDelete {
				text = fmt.Sprintf("%d delete %s", pair.ModRevision, pair.Key)
			}
			actual = append(actual, text)
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Fatalf("etcd %s: events differ:\n%s", version, difference)
		}
		ttlByID := map[kv.LeaseID]int64{}
		for _, lease := range decoded.leases {
			ttlByID[lease.ID] = lease.TTLSeconds
		}
		if len(ttlByID) != 2 || ttlByID[decoded.events[3].KV.Lease] != 3600 || decoded.Compaction != 5 ||
			decoded.Metadata != nil {
			t.Errorf("etcd %s: leases %v, compaction %d, metadata %q", version, ttlByID, decoded.Compaction,
				decoded.Metadata)
		}
	}
}

func TestWrittenFileIsReadByBboltAndByReader(t *testing.T) {
	// With one event in each leaf, the counts give trees of one to three levels, and branches around the fan-out.
	for _, count := range []int{0, 1, 2, branchFanOut, branchFanOut + 1, branchFanOut*branchFanOut + 1} {
		events := newEvents(count, writtenPageBytes/2)
		leases := []Lease{{ID: 7, TTLSeconds: 5, Extension: []byte("group")}, {ID: -1, TTLSeconds: 9}}
		data := encodeFile(t, Contents{
			Revision: kv.Revision(1 + (count+2)/3), Leases: leases, Metadata: []byte("ours"),
		}, events)
		decoded, err := decodeFile(data)
		testsupport.RequireNoError(t, err)
		if !slices.EqualFunc(events, decoded.events, func(a, b kv.Event) bool { return reflect.DeepEqual(a, b) }) ||
			!cmp.Equal(leases, decoded.leases, cmpopts.EquateEmpty()) || string(decoded.Metadata) != "ours" ||
			decoded.Compaction != 0 {
			t.Fatalf("%d events: read %d events, leases %v and %+v", count, len(decoded.events), decoded.leases,
				decoded.Reader)
		}
		// Deleting the events from the end, as a compaction may, makes bbolt rebalance the last branches.
		emptied := updateWithBbolt(t, data, func(transaction *bbolt.Tx) error {
			bucket := transaction.Bucket([]byte(keyBucket))
			var keys [][]byte
			err := bucket.ForEach(func(key, value []byte) error {
				var stored mvccpb.KeyValue
				expected := events[len(keys)].KV
				keys = append(keys, bytes.Clone(key))
				if err := proto.Unmarshal(value, &stored); err != nil || !bytes.Equal(stored.Key, expected.Key) ||
					!bytes.Equal(stored.Value, expected.Value) ||
					stored.Version != expected.Version || stored.Lease != int64(expected.Lease) ||
					stored.CreateRevision != int64(expected.CreateRevision) {
					return fmt.Errorf("bbolt read key %q, expected %q: %w", stored.Key, expected.Key, err)
				}
				return nil
			})
			for _, key := range keys[count/2:] {
				err = errors.Join(err, bucket.Delete(key))
			}
			return err
		})
		decoded, err = decodeFile(emptied)
		if err != nil || len(decoded.events) != count/2 || decoded.Metadata != nil ||
			decoded.leases[0].Extension != nil {
			t.Fatalf("%d events: after bbolt's commit, read %d events, metadata %q and error %v", count,
				len(decoded.events), decoded.Metadata, err)
		}
	}
}

func TestRevisionWithoutEventBecomesCompaction(t *testing.T) {
	decoded, err := decodeFile(encodeFile(t, Contents{Revision: 1 << 50, Compaction: 2}, newEvents(6, 1)))
	if err != nil || decoded.Compaction != 1<<50 {
		t.Fatalf("compaction is %d with error %v, expected the revision", decoded.Compaction, err)
	}
}

func TestAlarmsAndUnfinishedCompactionAreRead(t *testing.T) {
	decoded, err := decodeFile(updateWithBbolt(t, readFixture(t, "3.7"), func(transaction *bbolt.Tx) error {
		alarm, err := proto.Marshal(&pb.AlarmMember{MemberID: 1, Alarm: pb.AlarmType_CORRUPT})
		return errors.Join(err, transaction.Bucket([]byte(alarmBucket)).Put(alarm, nil),
			transaction.Bucket([]byte(metaBucket)).Put([]byte(scheduledCompactionKey), appendRevisionKey(nil, 8, 0)))
	}))
	if err != nil || decoded.Compaction != 8 || !slices.Equal(decoded.Alarms, []string{"CORRUPT"}) {
		t.Fatalf("read %+v with error %v, expected compaction 8 and the alarm CORRUPT", decoded.Reader, err)
	}
}

func TestCheckpointsAreCleared(t *testing.T) {
	// One lease is in an inline bucket, and the others take several pages.
	for _, leaseCount := range []int64{1, 1000} {
		data := updateWithBbolt(t, readFixture(t, "3.6"), func(transaction *bbolt.Tx) (err error) {
			for id := range leaseCount {
				value := appendLease(nil, Lease{ID: kv.LeaseID(1 + id), TTLSeconds: 1 << 20})
				err = errors.Join(err, transaction.Bucket([]byte(leaseBucket)).Put(
					binary.BigEndian.AppendUint64(nil, uint64(1+id)),
					appendIntegerField(value, remainingTTLField, 25+id*100)))
			}
			return err
		})
		before, err := decodeFile(data)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, before.ClearCheckpoints(sliceWriter(data), int64(len(data))))
		after, err := decodeFile(data)
		if err != nil || !reflect.DeepEqual(after.leases, before.leases) {
			t.Fatalf("read the leases %v with error %v, expected %v", after.leases, err, before.leases)
		}
		updateWithBbolt(t, data, func(transaction *bbolt.Tx) error {
			return transaction.Bucket([]byte(leaseBucket)).ForEach(func(key, value []byte) error {
				return visitFields(value, func(number protowire.Number, seconds int64, _ []byte) {
					if number == remainingTTLField && seconds != 0 {
						t.Errorf("lease %x has a checkpoint of %d s, expected none", key, seconds)
					}
				})
			})
		})
	}
}

type sliceWriter []byte

func (w sliceWriter) WriteAt(data []byte, offset int64) (int, error) {
	return copy(w[offset:], data), nil
}

func TestAuthenticationIsRefused(t *testing.T) {
	if _, err := decodeFile(readFixture(t, "3.7-auth")); !errors.Is(err, ErrAuthEnabled) {
		t.Fatalf("error is %v, expected %v", err, ErrAuthEnabled)
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	data := readFixture(t, "3.7")
	for offset := 0; offset < len(data); offset += 32 {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 1
		for name, damaged := range map[string][]byte{"truncated": data[:offset], "flipped": flipped} {
			if _, err := decodeFile(damaged); !errors.Is(err, ErrInvalid) {
				t.Fatalf("%s at offset %d: error is %v, expected %v", name, offset, err, ErrInvalid)
			}
		}
	}
}

func TestCraftedTreeIsRefused(t *testing.T) {
	// Pages 3 to 5 are the leaves of the events, and page 6 is their branch.
	const firstLeaf, branch = 3 * writtenPageBytes, 6 * writtenPageBytes
	const firstChild = branch + pageHeaderBytes + 8
	events := slices.Delete(newEvents(5, writtenPageBytes/3), 1, 2)
	events = append(events, events[3], events[3])
	data := encodeFile(t, Contents{Revision: 3}, events)
	if _, err := decodeFile(data); err != nil || data[branch+8] != branchPageFlag {
		t.Fatalf("page 6 has the flags %#x and the error is %v, expected a branch of a valid file", data[branch+8], err)
	}
	for expected, change := range map[string]struct {
		offset int
		value  uint32
	}{
		"levels deep|more pages": {firstChild, 6},
		"does not follow":        {firstChild, 4},
		"refers to page 99":      {firstChild, 99},
		"expected a leaf":        {firstChild, 2},
		"has the id":             {firstLeaf, 4},
		"elements":               {firstLeaf + 8, 0xffff<<16 | leafPageFlag},
		"exceed the file":        {firstLeaf + 12, 1<<32 - 1},
		"overlaps another":       {firstLeaf + pageHeaderBytes + elementBytes + 4, elementBytes},
		"the node's end":         {firstLeaf + pageHeaderBytes + 12, 1<<32 - 1},
	} {
		crafted := bytes.Clone(data[:len(data)-sha256.Size])
		littleEndian.PutUint32(crafted[change.offset:], change.value)
		_, err := decodeFile(appendHash(crafted))
		if !errors.Is(err, ErrInvalid) || !slices.ContainsFunc(strings.Split(expected, "|"), func(text string) bool {
			return strings.Contains(err.Error(), text)
		}) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// FuzzReader changes a valid database, and repairs its checksums so that the trees are reached.
func FuzzReader(f *testing.F) {
	databases := [][]byte{
		readFixture(f, "3.4"), readFixture(f, "3.7"),
		encodeFile(f, Contents{Revision: 11, Metadata: []byte("ours")}, newEvents(30, 500)),
	}
	for index := range databases {
		for page := range 8 {
			f.Add(uint8(index), []byte{byte(page), 16, 0, 1, byte(page), 10, 0, 200})
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, changes []byte) {
		original := databases[int(index)%len(databases)]
		data := bytes.Clone(original[:len(original)-sha256.Size])
		// A change is a page, an offset in it, and a byte.
		for ; len(changes) >= 4; changes = changes[4:] {
			offset := int(changes[0])*writtenPageBytes + int(littleEndian.Uint16(changes[1:]))%writtenPageBytes
			data[offset%len(data)] = changes[3]
		}
		for page := range metaPageCount {
			hash, fields := fnv.New64a(), data[page*writtenPageBytes+pageHeaderBytes:]
			hash.Write(fields[:56])
			littleEndian.PutUint64(fields[56:], hash.Sum64())
		}
		decoded, err := decodeFile(appendHash(data))
		if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrAuthEnabled) {
			t.Fatalf("error %v does not match %v", err, ErrInvalid)
		}
		byteCount := 0
		for _, event := range decoded.events {
			byteCount += len(event.KV.Key) + len(event.KV.Value)
		}
		if byteCount > len(data) {
			t.Fatalf("a file of %d bytes yielded %d", len(data), byteCount)
		}
	})
}
