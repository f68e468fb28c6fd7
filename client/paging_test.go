package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRangePagesPastKeysOfTheMaximumSize(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	emptyPut := kv.Request{Group: site.GetConfig().Group, Op: kv.Op{Put: &kv.PutRequest{}}}
	stem := "/a/" + strings.Repeat("m", kv.MaxRequestBytes-emptyPut.GetSize()-len("/a/1"))
	keys := []string{"/a/first", stem + "1", stem + "2", stem + "3", "/a/y", "/a/z"}
	for _, key := range keys {
		_, err := c.Put(ctx, key, nil)
		testsupport.RequireNoError(t, err)
	}
	for _, pageSize := range []int64{1, 2} {
		pairs, _, err := c.Range(ctx, kv.Prefix("/a/"), client.WithPageSize(pageSize))
		testsupport.RequireNoError(t, err)
		if !slices.EqualFunc(pairs, keys, func(pair kv.KeyValue, key string) bool { return string(pair.Key) == key }) {
			t.Errorf("with pages of %d, Range returned %d keys that differ from the %d written", pageSize, len(pairs),
				len(keys))
		}
	}
}
