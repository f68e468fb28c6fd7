package etcdapi

import (
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc/peer"
)

func TestUnspecifiedHostIsNeverAdvertised(t *testing.T) {
	s := &server{
		member: Member{
			ClientURLs: []string{"https://0.0.0.0:2379", "http://[::]:2379", "http://:2379", "https://n1.example:2379"},
		},
	}
	ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 2379}})
	expected := []string{
		"https://192.0.2.1:2379", "http://192.0.2.1:2379", "http://192.0.2.1:2379", "https://n1.example:2379",
	}
	if actual := s.listClientURLs(ctx); !slices.Equal(actual, expected) {
		t.Errorf("the client URLs are %v; expected %v", actual, expected)
	}
}
