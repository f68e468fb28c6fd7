package snapshot

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

const (
	minPageBytes = 512
	maxPageBytes = 64 << 10
	// maxNodeBytes bounds the memory of a scan. A leaf of etcd holds a few values of at most its request limit, by
	// default 1.5 MiB.
	maxNodeBytes = 64 << 20
	// maxTreeDepth is more than a tree of 2^32 pages can have.
	maxTreeDepth = 32
)

// database is a bbolt file whose meta page has been checked.
type database struct {
	file io.ReaderAt
	meta
}

// tree is a bucket. The zero value is an empty one.
type tree struct {
	root pageID
	// inlineLeaf is the only node if root is 0. It is at inlineOffset in the file.
	inlineLeaf   []byte
	inlineOffset int64
}

// element is a key and its value, which are valid only during a visit. They are adjacent, at offset in the file.
type element struct {
	key, value []byte
	offset     int64
	isBucket   bool
}

// openDatabase reads the later of the two meta pages of a file of byteCount bytes.
func openDatabase(file io.ReaderAt, byteCount int64) (*database, error) {
	d := &database{file: file}
	for index := range int64(metaPageCount) {
		offset := index * int64(d.PageBytes)
		if offset+metaPageBytes > byteCount {
			return nil, newInvalidError("its %d bytes do not include meta page %d", byteCount, index)
		}
		var next meta
		if err := binary.Read(io.NewSectionReader(file, offset+pageHeaderBytes, metaPageBytes), littleEndian,
			&next); err != nil {
			return nil, err
		}
		switch {
		case next.Magic != metaMagic || next.Version != formatVersion || next.Checksum != next.computeChecksum():
			return nil, newInvalidError("page %d is not a meta page of a little-endian bbolt database of format %d",
				index, formatVersion)
		case next.PageBytes < minPageBytes || next.PageBytes > maxPageBytes ||
			index > 0 && next.PageBytes != d.PageBytes:
			return nil, newInvalidError("meta page %d states a page size of %d bytes", index, next.PageBytes)
		case index == 0 || next.TransactionID > d.TransactionID:
			d.meta = next
		}
	}
	if available := pageID(byteCount / int64(d.PageBytes)); d.PageCount > available {
		return nil, newInvalidError("it is truncated to %d of %d pages", available, d.PageCount)
	}
	return d, nil
}

// decodeBucket returns the tree of an element of the root tree.
func decodeBucket(bucket element) (tree, error) {
	if !bucket.isBucket || len(bucket.value) < bucketHeaderBytes {
		return tree{}, newInvalidError("%.64q is not a bucket", bucket.key)
	}
	if root := pageID(littleEndian.Uint64(bucket.value)); root != 0 {
		return tree{root: root}, nil
	}
	if len(bucket.value) < bucketHeaderBytes+pageHeaderBytes {
		return tree{}, newInvalidError("bucket %.64q has no page", bucket.key)
	}
	offset := bucket.offset + int64(len(bucket.key)) + bucketHeaderBytes
	return tree{inlineLeaf: bytes.Clone(bucket.value[bucketHeaderBytes:]), inlineOffset: offset}, nil
}

// scanTree passes the elements of source to visit, in key order. Its time is linear in the size of the file.
func (d *database) scanTree(source tree, visit func(element) error) error {
	s := &treeScan{database: d, visit: visit, remainingPageCount: d.PageCount}
	if source.inlineLeaf != nil {
		return s.scanLeaf(source.inlineLeaf, source.inlineOffset)
	}
	if source.root == 0 {
		return nil
	}
	return s.scanNode(source.root, 1)
}

type treeScan struct {
	*database
	visit func(element) error
	// remainingPageCount ends a scan whose branches share children or form a cycle.
	remainingPageCount  pageID
	previousKey, buffer []byte
}

func (s *treeScan) scanNode(id pageID, depth int) error {
	if depth > maxTreeDepth {
		return newInvalidError("page %d is more than %d levels deep", id, maxTreeDepth)
	}
	node, err := s.readNode(id)
	if err != nil {
		return err
	}
	flags, count, err := decodeNodeHeader(node)
	if err != nil {
		return err
	}
	if flags != branchPageFlag {
		return s.scanLeaf(node, int64(id)*int64(s.PageBytes))
	}
	// The children reuse the buffer.
	children := make([]pageID, count)
	for index := range children {
		children[index] = pageID(littleEndian.Uint64(node[pageHeaderBytes+index*elementBytes+8:]))
	}
	for _, child := range children {
		if err := s.scanNode(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// readNode returns the page named id and its overflow pages, in s.buffer.
func (s *treeScan) readNode(id pageID) ([]byte, error) {
	if id < metaPageCount || id >= s.PageCount {
		return nil, newInvalidError("a tree refers to page %d, expected %d to %d", id, metaPageCount, s.PageCount-1)
	}
	pageBytes := int(s.PageBytes)
	offset := int64(id) * int64(pageBytes)
	s.buffer = slices.Grow(s.buffer[:0], pageBytes)[:pageBytes]
	if _, err := s.file.ReadAt(s.buffer, offset); err != nil {
		return nil, err
	}
	storedID, count := pageID(littleEndian.Uint64(s.buffer)), 1+pageID(littleEndian.Uint32(s.buffer[12:]))
	switch {
	case storedID != id:
		return nil, newInvalidError("page %d has the id %d", id, storedID)
	case id+count > s.PageCount || count*pageID(pageBytes) > maxNodeBytes:
		return nil, newInvalidError("the %d pages at page %d exceed the file or %d bytes", count, id, maxNodeBytes)
	case count > s.remainingPageCount:
		return nil, newInvalidError("a tree refers to more pages than the %d of the file", s.PageCount)
	}
	s.remainingPageCount -= count
	if count == 1 {
		return s.buffer, nil
	}
	s.buffer = slices.Grow(s.buffer, int(count-1)*pageBytes)[:int(count)*pageBytes]
	_, err := s.file.ReadAt(s.buffer[pageBytes:], offset+int64(pageBytes))
	return s.buffer, err
}

func decodeNodeHeader(node []byte) (flags uint16, elementCount int, err error) {
	flags, elementCount = littleEndian.Uint16(node[8:]), int(littleEndian.Uint16(node[10:]))
	if pageHeaderBytes+elementCount*elementBytes > len(node) {
		return 0, 0, newInvalidError("a node of %d bytes has %d elements", len(node), elementCount)
	}
	return flags, elementCount, nil
}

// scanLeaf visits the elements of node, which is at offset in the file.
func (s *treeScan) scanLeaf(node []byte, offset int64) error {
	flags, count, err := decodeNodeHeader(node)
	if err != nil {
		return err
	}
	if flags != leafPageFlag {
		return newInvalidError("the node at offset %d has the flags %#x, expected a leaf", offset, flags)
	}
	// Elements that overlapped could yield far more bytes than the file has.
	end := int64(pageHeaderBytes + count*elementBytes)
	for index := range count {
		header := node[pageHeaderBytes+index*elementBytes:]
		getField := func(fieldIndex int) int64 { return int64(littleEndian.Uint32(header[4*fieldIndex:])) }
		keyStart := int64(pageHeaderBytes+index*elementBytes) + getField(1)
		valueStart := keyStart + getField(2)
		if keyStart < end || valueStart+getField(3) > int64(len(node)) {
			return newInvalidError("element %d of the node at offset %d overlaps another or the node's end", index,
				offset)
		}
		end = valueStart + getField(3)
		key := node[keyStart:valueStart]
		if bytes.Compare(key, s.previousKey) <= 0 {
			return newInvalidError("key %.32x of the node at offset %d does not follow key %.32x", key, offset,
				s.previousKey)
		}
		s.previousKey = append(s.previousKey[:0], key...)
		next := element{
			key: key, value: node[valueStart:end], offset: offset + keyStart,
			isBucket: getField(0)&bucketElementFlag != 0,
		}
		if err := s.visit(next); err != nil {
			return err
		}
	}
	return nil
}
