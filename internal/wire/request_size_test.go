package wire_test

import (
	"math"
	"slices"
	"sort"
	"testing"

	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLargestValidTransactionFitsBothProtocols(t *testing.T) {
	const listLength = 32
	keys := kv.KeyRange{Key: []byte("a"), End: []byte("b")}
	repeatOp := func(op kv.Op, count int) kv.Op {
		return kv.Op{
			Txn: &kv.TxnRequest{Then: slices.Repeat([]kv.Op{op}, count), Else: slices.Repeat([]kv.Op{op}, count)},
		}
	}
	for _, number := range []int64{-1, math.MaxInt64} {
		compare := kv.Compare{Keys: keys, Field: kv.FieldVersion, Operator: kv.Less, Number: number}
		for _, list := range []kv.Op{
			repeatOp(kv.Op{
				Range: &kv.RangeRequest{Keys: keys, Limit: number, Revision: kv.Revision(number), KeysOnly: true},
			}, listLength),
			{Txn: &kv.TxnRequest{If: slices.Repeat([]kv.Compare{compare}, listLength)}},
		} {
			buildRequest := func(count int) *kv.Request {
				return &kv.Request{Op: repeatOp(repeatOp(list, listLength), count)}
			}
			largest := buildRequest(sort.Search(listLength, func(count int) bool {
				return buildRequest(count+1).Validate() != nil
			}))
			if largest.GetSize() < kv.MaxRequestBytes/2 {
				t.Fatalf("Validate refuses a transaction of little over %d bytes", largest.GetSize())
			}
			for _, format := range formats {
				address := startServer(t, format, wireserver.Backend{Service: newMockService()}).address
				connection, err := wire.DialSession(newContext(t), format, address, kv.Hello{}, nil)
				testsupport.RequireNoError(t, err)
				if _, err := connection.Do(newContext(t), largest); err != nil {
					t.Errorf("%v refuses a valid transaction with the number %d: %v", format, number, err)
				}
				connection.Close()
			}
		}
	}
}
