package kv

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func makePut(key string) Op       { return Op{Put: &PutRequest{Key: []byte(key)}} }
func makeDelete(keys KeyRange) Op { return Op{Delete: &DeleteRequest{Keys: keys}} }
func makeTxn(ops ...Op) Op        { return Op{Txn: &TxnRequest{Then: ops}} }

func getValidationCode(request Request) Code {
	if err := request.Validate(); err != nil {
		return ConvertError(err).Code
	}
	return 0
}

func nestOp(op Op, depth int) Op {
	for range depth {
		op = makeTxn(op)
	}
	return op
}

func TestValidateOp(t *testing.T) {
	key := SingleKey("a")
	read := Op{Range: &RangeRequest{Keys: key}}
	makeReads := func(count int) Op { return makeTxn(slices.Repeat([]Op{read}, count)...) }
	makeCompare := func(compare Compare) Op { return Op{Txn: &TxnRequest{If: []Compare{compare}}} }
	for name, test := range map[string]struct {
		op       Op
		expected Code
	}{
		"put":                      {makePut("a"), 0},
		"empty transaction":        {makeTxn(), 0},
		"two operations":           {Op{Put: makePut("a").Put, Range: read.Range}, CodeInvalidRequest},
		"two nested operations":    {makeTxn(Op{Put: makePut("a").Put, Range: read.Range}), CodeInvalidRequest},
		"empty nested op":          {makeTxn(Op{}), CodeKeyNotFound},
		"empty put key":            {makePut(""), CodeEmptyKey},
		"empty range key":          {Op{Range: &RangeRequest{}}, CodeEmptyKey},
		"empty delete key in else": {Op{Txn: &TxnRequest{Else: []Op{makeDelete(KeyRange{})}}}, CodeEmptyKey},
		"empty compare key":        {makeCompare(Compare{Field: FieldValue}), CodeEmptyKey},
		"compare by key":           {makeCompare(Compare{Keys: key}), CodeInvalidRequest},
		"unknown operator": {
			makeCompare(Compare{Keys: key, Field: FieldLease, Operator: 4}), CodeInvalidRequest,
		},
		"sort by lease": {Op{Range: &RangeRequest{Keys: key, SortBy: FieldLease}}, CodeInvalidSort},
		"value with KeepValue": {
			Op{Put: &PutRequest{Key: key.Key, Value: key.Key, KeepValue: true}}, CodeValueProvided,
		},
		"lease with KeepLease": {
			Op{Put: &PutRequest{Key: key.Key, Lease: 1, KeepLease: true}}, CodeLeaseProvided,
		},
		"value under the size limit": {
			Op{Put: &PutRequest{Key: key.Key, Value: make([]byte, MaxRequestBytes-100)}}, 0,
		},
		"nested value over the limit": {
			makeTxn(Op{Put: &PutRequest{Key: key.Key, Value: make([]byte, MaxRequestBytes)}}), CodeRequestTooLarge,
		},
		"128 ops":             {makeReads(128), 0},
		"129 ops":             {makeReads(129), CodeTooManyOps},
		"depth of 128":        {nestOp(read, 128), 0},
		"depth of 129":        {nestOp(read, 129), CodeTooManyOps},
		"127 nested ops":      {makeTxn(makeReads(127)), 0},
		"128 nested ops":      {makeTxn(makeReads(128)), CodeTooManyOps},
		"two puts":            {makeTxn(makePut("a"), makePut("a")), CodeDuplicateKey},
		"put then delete":     {makeTxn(makePut("ab"), makeDelete(Prefix("a"))), CodeDuplicateKey},
		"overlapping deletes": {makeTxn(makeDelete(key), makeDelete(Prefix("a"))), 0},
		"put in both nested branches": {
			makeTxn(Op{Txn: &TxnRequest{Then: []Op{makePut("a")}, Else: []Op{makePut("a")}}}), 0,
		},
		"unbounded delete and put":    {makeTxn(makeDelete(Prefix("")), makePut("a")), 0},
		"nested put, sibling delete":  {makeTxn(makeTxn(makePut("a")), makeTxn(makeDelete(key))), 0},
		"nested delete, sibling put":  {makeTxn(makeTxn(makeDelete(key)), makeTxn(makePut("a"))), CodeDuplicateKey},
		"nested put and parent's put": {makeTxn(makeTxn(makePut("a")), makePut("a")), CodeDuplicateKey},
		"nested delete, parent's put": {makeTxn(makePut("a"), makeTxn(makeDelete(key))), CodeDuplicateKey},
		"no operation":                {Op{}, CodeInvalidRequest},
	} {
		if actual := getValidationCode(Request{Op: test.op}); actual != test.expected {
			t.Errorf("%s: got code %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestValidateRequest(t *testing.T) {
	for name, test := range map[string]struct {
		request  Request
		expected Code
	}{
		"longest TTL":     {Request{Grant: &GrantRequest{TTLSeconds: MaxLeaseTTLSeconds}}, 0},
		"TTL too large":   {Request{Grant: &GrantRequest{TTLSeconds: MaxLeaseTTLSeconds + 1}}, CodeLeaseTTLTooLarge},
		"put and compact": {Request{Op: makePut("a"), Compact: &CompactRequest{}}, CodeInvalidRequest},
		"too many renewed": {
			Request{Renew: &RenewRequest{IDs: make([]LeaseID, MaxRequestBytes/renewalSize)}}, CodeRequestTooLarge,
		},
		"too many clocks": {Request{Renew: &RenewRequest{SendClocks: make([]time.Duration, 1)}}, CodeInvalidRequest},
		"too few renewals": {
			Request{Renew: &RenewRequest{IDs: make([]LeaseID, 2), RenewalIDs: make([]RequestID, 1)}},
			CodeInvalidRequest,
		},
	} {
		if actual := getValidationCode(test.request); actual != test.expected {
			t.Errorf("%s: got code %d, expected %d", name, actual, test.expected)
		}
	}
}

// Without nesting or unbounded deletes, a transaction is refused exactly if a put overlaps another write.
func TestDuplicateCheckMatchesPairwiseCheck(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	makeKey := func() []byte { return []byte{byte('a' + random.IntN(20))} }
	for range 5000 {
		var ops []Op
		var written []KeyRange
		for range random.IntN(7) {
			keys := KeyRange{Key: makeKey()}
			op := makePut(string(keys.Key))
			if random.IntN(4) == 0 {
				keys.End = makeKey()[:random.IntN(2)]
				op = makeDelete(keys)
			}
			ops, written = append(ops, op), append(written, keys)
		}
		var expected Code
		for i, op := range ops {
			for j, keys := range written {
				if i != j && op.Put != nil && keys.Contains(op.Put.Key) {
					expected = CodeDuplicateKey
				}
			}
		}
		if actual := getValidationCode(Request{Op: makeTxn(ops...)}); actual != expected {
			t.Fatalf("writes %q: got code %d, expected %d", written, actual, expected)
		}
	}
}
