// Command recorder writes to a cluster of a release, and prints the requests whose responses an upgrade must preserve.
// generate.sh builds it inside the release's source.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

type exchange struct {
	Request  *kv.Request
	Response *kv.Response `json:",omitempty"`
	Error    *kv.Error    `json:",omitempty"`
}

var connection *wire.Connection

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func printExchange(request *kv.Request) {
	result := exchange{Request: request}
	var err error
	if result.Response, err = connection.Do(context.Background(), request); err != nil {
		result.Error = kv.ConvertError(err)
	}
	checkError(json.NewEncoder(os.Stdout).Encode(result))
}

func executeRequest(request *kv.Request) *kv.Response {
	response, err := connection.Do(context.Background(), request)
	checkError(err)
	return response
}

func getRevision() kv.Revision {
	return executeRequest(&kv.Request{GetRevision: &kv.RevisionRequest{}}).Revision
}

func newPut(key string, round int, lease kv.LeaseID) kv.Op {
	return kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: fmt.Appendf(nil, "%s\x00\xff%d", key, round), Lease: lease, ReturnPrevious: true}}
}

// writeRound prints each write. All replies stay recorded, because OldestPending stays 1.
func writeRound(round int) {
	lease, revoked := kv.LeaseID(100+round), kv.LeaseID(200+round)
	key := fmt.Sprintf("/round/%d/", round)
	prefix := kv.KeyRange{Key: []byte(key), End: []byte(key + "\xff")}
	for index, request := range []*kv.Request{
		{Grant: &kv.GrantRequest{ID: lease, TTLSeconds: 3600}},
		{Grant: &kv.GrantRequest{ID: revoked, TTLSeconds: 3600}},
		{Op: newPut("/shared", round, 0)},
		{Op: newPut(key+"leased", round, lease)},
		{Op: newPut(key+"revoked", round, revoked)},
		{Op: newPut(key+"deleted", round, 0)},
		{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{newPut(key+"a", round, 0), newPut(key+"b", round, lease), {Range: &kv.RangeRequest{Keys: prefix}}}}}},
		{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: []byte(key + "deleted")}, ReturnPrevious: true}}},
		{Revoke: &kv.RevokeRequest{ID: revoked}},
		{Op: newPut(key+"unknown-lease", round, 999)},
	} {
		request.ID, request.OldestPending = kv.RequestID{Writer: kv.WriterID(1000 + round), Sequence: kv.RequestSequence(index + 1)}, 1
		printExchange(request)
	}
	executeRequest(&kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease}}})
	if round == 2 {
		executeRequest(&kv.Request{Compact: &kv.CompactRequest{Revision: getRevision() - 3}})
	}
}

// readState prints all keys at every revision, the compacted ones included, and every lease.
func readState() {
	for revision := range getRevision() + 1 {
		printExchange(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{Key: []byte("/"), End: []byte("0")}, Revision: revision}}})
	}
	list := &kv.Request{ListLeases: &kv.ListLeasesRequest{}}
	printExchange(list)
	for _, lease := range executeRequest(list).Leases {
		printExchange(&kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: lease.ID, WithKeys: true}})
	}
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: recorder v1|v2 ADDRESS ROUND|read|status")
	}
	format, err := codec.ParseFormat(os.Args[1])
	checkError(err)
	connection, err = wire.DialSession(context.Background(), format, os.Args[2], kv.Hello{Client: 1}, nil)
	checkError(err)
	switch os.Args[3] {
	case "read":
		readState()
	case "status":
		status, err := wire.NewEndpointClient(format, os.Args[2], nil).GetStatus(context.Background(), nil)
		checkError(err)
		checkError(json.NewEncoder(os.Stdout).Encode(status))
	default:
		round, err := strconv.Atoi(os.Args[3])
		checkError(err)
		writeRound(round)
	}
}
