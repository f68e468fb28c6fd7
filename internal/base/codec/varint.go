package codec

import (
	"encoding/binary"
	"math/bits"
)

// A varint of up to eight bytes is converted in one word. A loop over its bytes ends in a mispredicted branch.

const continuationBits = 0x8080808080808080

// appendVarint is binary.AppendUvarint, but may overwrite eight bytes of the spare capacity of buffer.
func appendVarint(buffer []byte, value uint64) []byte {
	if value < 1<<7 {
		return append(buffer, byte(value))
	}
	if value < 1<<14 {
		return append(buffer, byte(value)|0x80, byte(value>>7))
	}
	start := len(buffer)
	if cap(buffer)-start < binary.MaxVarintLen64 {
		return binary.AppendUvarint(buffer, value)
	}
	spare := buffer[start : start+binary.MaxVarintLen64]
	word := value&0xfffffff | value<<4&0x0fffffff00000000
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	if value >= 1<<56 {
		binary.LittleEndian.PutUint64(spare, word|continuationBits)
		spare[8], spare[9] = byte(value>>56), 1
		return buffer[:start+9+int(value>>63)]
	}
	lastIndex := uint(bits.Len64(word)-1) / 8
	binary.LittleEndian.PutUint64(spare, word|continuationBits&(1<<(8*lastIndex&63)-1))
	return buffer[:start+int(lastIndex)+1]
}

// readVarint may load the spare capacity of data, which is part of the same input.
func (d *decoder) readVarint(data []byte) (value uint64, remaining []byte) {
	if len(data) > 0 && data[0] < 0x80 {
		return uint64(data[0]), data[1:]
	}
	if cap(data) >= 8 {
		word := binary.LittleEndian.Uint64(data[:8])
		lastBytes := ^word & continuationBits
		word &= lastBytes ^ (lastBytes - 1)
		word = word&0x007f007f007f007f | word>>1&0x3f803f803f803f80
		word = word&0x00003fff00003fff | word>>2&0x0fffc0000fffc000
		word = word&0xfffffff | word>>4&0x00fffffff0000000
		switch size := bits.TrailingZeros64(lastBytes)/8 + 1; {
		case size > len(data):
		case size <= 8:
			return word, data[size:]
		case data[8] < 0x80:
			return word | uint64(data[8])<<56, data[9:]
		case len(data) > 9 && data[9] == 1:
			return word | uint64(data[8])<<56, data[10:]
		}
	}
	value, size := binary.Uvarint(data)
	if size <= 0 {
		return 0, d.failf("varint is truncated or exceeds 64 bits")
	}
	return value, data[size:]
}
