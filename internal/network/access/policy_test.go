package access

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const identity = "client/site-1/billing"

func newPolicy(t testsupport.Failer, permissions Permissions) *Policy {
	limits, err := permissions.Encode()
	testsupport.RequireNoError(t, err)
	return NewPolicy(identity, limits)
}

// listKeys returns every key of up to maxLength bytes of alphabet.
func listKeys(maxLength int, alphabet ...string) []string {
	keys := []string{""}
	for index := 0; len(keys[index]) < maxLength; index++ {
		for _, last := range alphabet {
			keys = append(keys, keys[index]+last)
		}
	}
	return keys[1:]
}

func TestPermittedRangeHoldsOnlyKeysOfThePrefix(t *testing.T) {
	// The stored keys also have the successor of each byte.
	prefixes := listKeys(2, "\x00", "a", "b", "\xff")
	bounds, stored := slices.Concat(prefixes, []string{""}), listKeys(3, "\x00", "\x01", "a", "b", "c", "\xff")
	for _, prefix := range prefixes {
		policy := newPolicy(t, Permissions{WritePrefixes: []string{prefix}})
		for _, key := range bounds {
			for _, end := range bounds {
				keys := kv.KeyRange{Key: []byte(key), End: []byte(end)}
				isOutside := func(key string) bool {
					return keys.Contains([]byte(key)) && !strings.HasPrefix(key, prefix)
				}
				expected := strings.HasPrefix(key, prefix) && !slices.ContainsFunc(stored, isOutside)
				err := policy.Check(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: keys}}})
				if (err == nil) != expected {
					t.Fatalf("prefix %q, keys from %q to %q: the error is %v; expected permission: %t", prefix, key,
						end, err, expected)
				}
			}
		}
	}
}

// drawOp returns an operation with any combination of fields, and whether each part of it is permitted.
func drawOp(t *rapid.T, depth int) (op kv.Op, isPermitted bool) {
	isPermitted = true
	drawKeys := func(permittedPrefixes string) kv.KeyRange {
		key := rapid.SampledFrom([]string{"w", "w", "w", "w", "w", "r", "x"}).Draw(t, "key")
		isPermitted = isPermitted && strings.Contains(permittedPrefixes, key)
		return kv.Prefix(key)
	}
	isSet := func(field string) bool { return rapid.IntRange(0, 2).Draw(t, field) == 0 }
	if isSet("range") {
		op.Range = &kv.RangeRequest{Keys: drawKeys("wr")}
	}
	if isSet("put") {
		op.Put = &kv.PutRequest{Key: drawKeys("w").Key}
	}
	if isSet("delete") {
		op.Delete = &kv.DeleteRequest{Keys: drawKeys("w")}
	}
	if depth > 0 && !isSet("leaf") {
		op.Txn = &kv.TxnRequest{If: []kv.Compare{{Keys: drawKeys("wr")}, {Keys: drawKeys("wr")}}}
		for _, branch := range []*[]kv.Op{&op.Txn.Then, &op.Txn.Else} {
			for range rapid.IntRange(0, 2).Draw(t, "count") {
				nested, isNestedPermitted := drawOp(t, depth-1)
				*branch, isPermitted = append(*branch, nested), isPermitted && isNestedPermitted
			}
		}
	}
	return op, isPermitted
}

func TestEveryPartOfATransactionIsChecked(t *testing.T) {
	policy := newPolicy(t, Permissions{WritePrefixes: []string{"w"}, ReadPrefixes: []string{"r"}})
	rapid.Check(t, func(t *rapid.T) {
		op, expected := drawOp(t, 2)
		// A permitted request of another kind must not end the check.
		request := &kv.Request{Op: op, Renew: &kv.RenewRequest{}, Grant: &kv.GrantRequest{}}
		if err := policy.Check(request); (err == nil) != expected {
			t.Fatalf("the error is %v; expected permission: %t", err, expected)
		}
	})
}

// A new kind of request would be permitted until Check learns of it.
func TestCheckKnowsEveryKindOfRequest(t *testing.T) {
	var names []string
	for _, kind := range []reflect.Type{reflect.TypeFor[kv.Request](), reflect.TypeFor[kv.Op]()} {
		for field := range kind.Fields() {
			if field.Type.Kind() == reflect.Pointer {
				names = append(names, field.Name)
			}
		}
	}
	const expected = "Compact Grant Revoke Renew InspectLease ListLeases GetRevision ExpectedLease Range Put Delete Txn"
	if actual := strings.Join(names, " "); actual != expected {
		t.Errorf("the kinds of request are %s, and Policy.Check knows %s", actual, expected)
	}
}

func TestInvalidLimitsAreRefusedAndPermitNothing(t *testing.T) {
	tooLong := "read=" + Limits(strings.Repeat("a", MaxLimitsBytes))
	for _, limits := range []Limits{
		"read=", "write=/a/", "read=a/", "read=%zz", "admin", "read-all=1", "read=a/write", tooLong,
	} {
		if _, err := limits.Decode(); err == nil || NewPolicy(identity, limits).AdmitRead(kv.SingleKey("a")) == nil {
			t.Errorf("the limits %.40q were accepted, or permit a read", string(limits))
		}
	}
}

func TestGrantTriesAnotherIDWithAnotherRecordedReply(t *testing.T) {
	policy := newPolicy(t, Permissions{WritePrefixes: []string{"w"}})
	request := &kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 5}, ID: kv.RequestID{Writer: 1, Sequence: 1}}
	recorded := map[kv.RequestID]*kv.Response{}
	grant := func(_ context.Context, request *kv.Request) (*kv.Response, error) {
		if _, found := recorded[request.ID]; !found && len(recorded) == 0 {
			recorded[request.ID] = nil
		} else if !found {
			recorded[request.ID] = &kv.Response{Leases: []kv.Lease{{ID: request.Grant.ID}}}
		}
		if recorded[request.ID] == nil {
			return nil, kv.ErrLeaseExists
		}
		return recorded[request.ID], nil
	}
	first, firstErr := policy.Do(t.Context(), request, grant)
	repeated, repeatedErr := policy.Do(t.Context(), request, grant)
	testsupport.RequireNoError(t, errors.Join(firstErr, repeatedErr))
	revoke := &kv.Request{Revoke: &kv.RevokeRequest{ID: first.Leases[0].ID}}
	if repeated != first || policy.Check(revoke) != nil {
		t.Errorf("the grant returned %v, and its retry %v; expected one lease that the client owns", first, repeated)
	}
	if NewPolicy("client/site-1/search", "write=w").Check(revoke) == nil ||
		NewPolicy(identity, "read-all").Check(revoke) == nil {
		t.Error("another client, or the same one without a writable prefix, may revoke the lease")
	}
}

func BenchmarkPut(b *testing.B) {
	request := &kv.Request{
		Op: kv.Op{Put: &kv.PutRequest{Key: []byte("/billing/invoices/1")}}, ID: kv.RequestID{Writer: 1},
	}
	policies := map[string]*Policy{
		"unlimited": nil, "limited": newPolicy(b, Permissions{WritePrefixes: []string{"/a/", "/billing/"}}),
	}
	for name, policy := range policies {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = policy.Do(b.Context(), request, func(context.Context, *kv.Request) (*kv.Response, error) {
					return nil, nil
				})
			}
		})
	}
}
