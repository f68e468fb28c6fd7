package client_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

// At throttledBytesPerSecond, even one frame takes longer than route.SilenceTimeout.
const throttledBytesPerSecond = 20 << 10

// throttledConnection reads at most throttledBytesPerSecond.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1<<10)])
	time.Sleep(time.Duration(count) * time.Second / throttledBytesPerSecond)
	return count, err
}

func TestMessageThatOutlastsTheTimeoutsArrives(t *testing.T) {
	t.Parallel()
	// The transfer outlasts the longest stall timeout, 6 s.
	value := strings.Repeat("v", 7*throttledBytesPerSecond)
	for name, receive := range map[string]func(context.Context, *client.Client) (*kv.KeyValue, error){
		"reply": func(ctx context.Context, c *client.Client) (*kv.KeyValue, error) {
			pair, _, err := c.Get(ctx, "key")
			return pair, err
		},
		"update": func(ctx context.Context, c *client.Client) (*kv.KeyValue, error) {
			watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{StartRevision: 1})
			if err != nil {
				return nil, err
			}
			events, err := watch.Next(ctx)
			if err != nil {
				return nil, err
			}
			return &events[0].KV, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := clienttest.StartSite(t)
			site.Put("key", value)
			config := site.GetConfig()
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
				return throttledConnection{connection}, err
			}
			pair, err := receive(clienttest.NewContext(t), clienttest.StartClient(t, config))
			testsupport.RequireNoError(t, err)
			if string(pair.Value) != value {
				t.Errorf("received %d bytes, expected %d", len(pair.Value), len(value))
			}
		})
	}
}

// slowUploadConnection writes at most uploadBytesPerSecond.
type slowUploadConnection struct{ net.Conn }

const uploadBytesPerSecond = 200 << 10

func (c slowUploadConnection) Write(buffer []byte) (totalCount int, _ error) {
	for chunk := range slices.Chunk(buffer, 4<<10) {
		time.Sleep(time.Duration(len(chunk)) * time.Second / uploadBytesPerSecond)
		count, err := c.Conn.Write(chunk)
		if totalCount += count; err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}

func TestUploadThatOutlastsTheTimeoutsCompletes(t *testing.T) {
	t.Parallel()
	config := clienttest.StartSite(t).GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return slowUploadConnection{connection}, err
	}
	_, err := clienttest.StartClient(t, config).Put(clienttest.NewContext(t), "key", make([]byte, 7*uploadBytesPerSecond))
	testsupport.RequireNoError(t, err)
}
