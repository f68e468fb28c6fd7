package mux

import (
	"math/bits"
	"sync"
)

const (
	// The first of payloadPools has the buffers below 2<<smallPayloadBits bytes. Each further one doubles that.
	smallPayloadBits = 13
	maxPayloadBits   = 23
	maxPooledBytes   = 1 << maxPayloadBits
)

// payloadPools hold the buffers of outgoing messages, which no decoded value aliases. In one pool, a large message
// would nearly always get the buffer of a small one.
var payloadPools [maxPayloadBits - smallPayloadBits + 1]sync.Pool

func getPayloadPool(capacity int) *sync.Pool {
	return &payloadPools[max(bits.Len(uint(capacity))-1-smallPayloadBits, 0)]
}

// acquirePayload returns a buffer with a capacity of at least size.
func acquirePayload(size int) *[]byte {
	if size > maxPooledBytes {
		return new(make([]byte, 0, size))
	}
	capacity := 1 << bits.Len(uint(max(size, 1)-1))
	if payload, found := getPayloadPool(capacity).Get().(*[]byte); found && cap(*payload) >= size {
		return payload
	}
	return new(make([]byte, 0, capacity))
}

func releasePayload(payload *[]byte) {
	if cap(*payload) <= maxPooledBytes {
		getPayloadPool(cap(*payload)).Put(payload)
	}
}
