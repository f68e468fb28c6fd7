package mux

import (
	"math/bits"
	"sync"
)

const (
	// The first of payloadPools has the buffers below 1<<smallPayloadBits bytes. Each doubling of that has
	// 1<<classBits further ones, so that Message.trimPayload does not copy a message whose size was estimated.
	smallPayloadBits = 14
	classBits        = 2
	maxPayloadBits   = 23
	maxPooledBytes   = 1 << maxPayloadBits
)

// payloadPools hold buffers that no decoded value aliases. In one pool, a large message would nearly always get the
// buffer of a small one.
var payloadPools [(maxPayloadBits-smallPayloadBits)<<classBits + 2]sync.Pool

func getPayloadPool(capacity int) *sync.Pool {
	if capacity < 1<<smallPayloadBits {
		return &payloadPools[0]
	}
	exponent := bits.Len(uint(capacity)) - 1
	return &payloadPools[1+(exponent-smallPayloadBits)<<classBits+capacity>>(exponent-classBits)-1<<classBits]
}

// acquirePayload returns a buffer with a capacity of at least size.
func acquirePayload(size int) *[]byte {
	if size > maxPooledBytes {
		return new(make([]byte, 0, size))
	}
	capacity := 1 << bits.Len(uint(max(size, 1)-1))
	if capacity > 1<<smallPayloadBits {
		step := capacity >> (classBits + 1)
		capacity = (size + step - 1) &^ (step - 1)
	}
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
