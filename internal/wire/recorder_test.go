package wire_test

import (
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

type recordingService struct {
	*mockService
	requestCount atomic.Int64
}

type recordingSession struct {
	kv.Session
	service *recordingService
}

func (s *recordingService) Open(hello kv.Hello) (kv.Session, error) {
	session, err := s.mockService.Open(hello)
	return recordingSession{session, s}, err
}

func (s recordingSession) RecordRequest() { s.service.requestCount.Add(1) }

func TestSessionRecordsRequestsAndRenewals(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		service := &recordingService{mockService: newMockService()}
		connection := dialSession(t, format, startServer(t, format, wireserver.Backend{Service: service}).address, nil)
		for _, request := range []*kv.Request{newPut(nil), {Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}}} {
			_, err := connection.Do(newContext(t), request)
			testsupport.RequireNoError(t, err)
		}
		if count := service.requestCount.Load(); count != 2 {
			t.Fatalf("the session recorded %d requests, expected 2", count)
		}
	})
}
