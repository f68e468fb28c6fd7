package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestAppendVarintMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		for _, value := range []uint64{1 << shift, 1<<shift - 1, random.Uint64() >> shift} {
			for capacity := 1; capacity < 14; capacity++ {
				actual := appendVarint(make([]byte, 1, capacity), value)
				if expected := binary.AppendUvarint([]byte{0}, value); !bytes.Equal(actual, expected) {
					t.Fatalf("%#x with capacity %d is %x, expected %x", value, capacity, actual, expected)
				}
			}
		}
	}
}

func TestReadVarintMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		input, continuedCount := make([]byte, random.IntN(14)), random.IntN(12)
		for index := range input {
			if input[index] = byte(random.Uint32()) >> random.IntN(9); index < continuedCount {
				input[index] |= 0x80
			}
		}
		input = input[:random.IntN(len(input)+1)]
		var d decoder
		actual, remaining := d.readVarint(input)
		expected, size := binary.Uvarint(input)
		if (d.err != nil) != (size <= 0) || size > 0 && (actual != expected || len(remaining) != len(input)-size) {
			t.Fatalf("%x is %#x with %d bytes left and error %v, expected %#x in %d bytes", input, actual,
				len(remaining), d.err, expected, size)
		}
	}
}
