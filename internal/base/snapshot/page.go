package snapshot

import (
	"encoding/binary"
	"hash/fnv"
)

// The layout of bbolt's format version 2, as a little-endian machine writes it. A node of a tree is a page and its
// overflow pages.
//
//	page header     id (8 bytes), flags (2), element count (2), overflow page count (4)
//	leaf element    flags (4), offset of the key from this element (4), key length (4), value length (4)
//	branch element  offset of the key from this element (4), key length (4), child page (8)
//	bucket value    root page (8), sequence (8), and the only leaf if the root page is 0
const (
	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16

	branchPageFlag    = 0x01
	leafPageFlag      = 0x02
	metaPageFlag      = 0x04
	freelistPageFlag  = 0x10
	bucketElementFlag = 0x01

	metaMagic     = 0xED0CDAED
	formatVersion = 2
	// metaPageBytes is the used part of each of the pages 0 and 1.
	metaPageBytes = pageHeaderBytes + 64
	metaPageCount = 2
)

var littleEndian = binary.LittleEndian

type pageID uint64

// meta is the contents of a meta page.
type meta struct {
	Magic, Version, PageBytes, Flags uint32
	Root                             pageID
	Sequence                         uint64
	Freelist, PageCount              pageID
	TransactionID, Checksum          uint64
}

func (m meta) computeChecksum() uint64 {
	encoded, _ := binary.Append(nil, littleEndian, m) // meta has a fixed size.
	hash := fnv.New64a()
	hash.Write(encoded[:len(encoded)-8])
	return hash.Sum64()
}

func appendPageHeader(buffer []byte, id pageID, flags uint16, elementCount, overflowCount int) []byte {
	buffer = littleEndian.AppendUint64(buffer, uint64(id))
	buffer = littleEndian.AppendUint16(buffer, flags)
	buffer = littleEndian.AppendUint16(buffer, uint16(elementCount))
	return littleEndian.AppendUint32(buffer, uint32(overflowCount))
}
