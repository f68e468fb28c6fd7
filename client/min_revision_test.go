package client_test

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// A gateway reads the revision of a large linearizable read through one client, and its keys through another.
func TestMonotonicReadKeepsAHigherMinRevision(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	minRevision := c.GetFloor() + 100
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Floor != minRevision {
			t.Errorf("the request has Floor %d, expected %d", request.Floor, minRevision)
		}
		return execute()
	})
	_, err := c.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}, Monotonic: true, Floor: minRevision})
	testsupport.RequireNoError(t, err)
}
