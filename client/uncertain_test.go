package client

import (
	"testing"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestWatchAttachesAgainWithTheGapEndOfItsLastEvent(t *testing.T) {
	const gapEnd = 1 << 20
	s := &session{sending: true, attachments: map[kv.WatchID]*attachment{}}
	c := &Client{router: route.New(nil, 0), watches: map[*Watch]struct{}{}, sessions: []*session{s}}
	w, err := c.Watch(t.Context(), kv.SingleKey("key"), WatchOptions{StartRevision: 2, BufferBytes: 1})
	testsupport.RequireNoError(t, err)
	id := s.takeMessage().Attach[0].ID
	// The second batch overflows the buffer, and is dropped.
	for _, batch := range []kv.WatchEvents{
		{ID: id, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: 2}}}, GapEnd: gapEnd},
		{ID: id, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: gapEnd + 1}}}},
	} {
		_, err = c.applyUpdate(s, &kv.Update{Watches: []kv.WatchEvents{batch}}, nil)
		testsupport.RequireNoError(t, err)
	}
	_, err = w.Poll()
	testsupport.RequireNoError(t, err)
	if request := s.takeMessage().Attach[0]; request.StartRevision != 3 || request.GapEnd != gapEnd {
		t.Fatalf("the request is %+v, expected StartRevision 3 and GapEnd %d", request, gapEnd)
	}
}
