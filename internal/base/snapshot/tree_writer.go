package snapshot

import (
	"bytes"
	"encoding/binary"
	"io"
)

const (
	writtenPageBytes = 4096
	// branchFanOut children with revision keys fit one page.
	branchFanOut = 100
	// lastWrittenTransactionID is that of a new database. bbolt raises it with each commit.
	lastWrittenTransactionID = 1
)

// treeWriter writes B+trees from the leaves up, one after another, to consecutive pages.
type treeWriter struct {
	output io.Writer
	// err is the first error of output, after which nothing is written.
	err       error
	pageCount pageID

	// elements and data are those of the unfinished node, and nodes lists the finished ones of its level.
	elements []writtenElement
	data     []byte
	nodes    []writtenNode
	buffer   []byte
}

type writtenElement struct {
	flags, keyBytes, valueBytes uint32
	child                       pageID
}

type writtenNode struct {
	firstKey []byte
	id       pageID
}

// writePreamble writes both meta pages and an empty freelist.
func (w *treeWriter) writePreamble(root, pageCount pageID) {
	for id := range pageID(metaPageCount) {
		contents := meta{
			Magic: metaMagic, Version: formatVersion, PageBytes: writtenPageBytes,
			Root: root, Freelist: metaPageCount, PageCount: pageCount, TransactionID: uint64(id),
		}
		contents.Checksum = contents.computeChecksum()
		// meta has a fixed size.
		page, _ := binary.Append(appendPageHeader(nil, id, metaPageFlag, 0, 0), littleEndian, contents)
		w.writePages(page)
	}
	w.writePages(appendPageHeader(nil, metaPageCount, freelistPageFlag, 0, 0))
}

func countPages(byteCount int) int { return (byteCount + writtenPageBytes - 1) / writtenPageBytes }

// writePages pads contents to whole pages.
func (w *treeWriter) writePages(contents []byte) {
	count := countPages(len(contents))
	//nolint:gocritic // keeps the larger buffer
	w.buffer = append(contents, make([]byte, count*writtenPageBytes-len(contents))...)
	w.pageCount += pageID(count)
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
}

func (w *treeWriter) getNodeBytes() int {
	return pageHeaderBytes + elementBytes*len(w.elements) + len(w.data)
}

// addElement appends a copy of key and value to the current tree. Keys must increase.
func (w *treeWriter) addElement(flags uint32, key, value []byte) {
	if len(w.elements) > 0 && w.getNodeBytes()+elementBytes+len(key)+len(value) > writtenPageBytes {
		w.finishNode(leafPageFlag)
	}
	w.elements = append(w.elements,
		writtenElement{flags: flags, keyBytes: uint32(len(key)), valueBytes: uint32(len(value))})
	w.data = append(append(w.data, key...), value...)
}

func (w *treeWriter) finishNode(pageFlag uint16) {
	node := writtenNode{id: w.pageCount}
	if len(w.elements) > 0 {
		node.firstKey = bytes.Clone(w.data[:w.elements[0].keyBytes])
	}
	page := appendPageHeader(w.buffer[:0], node.id, pageFlag, len(w.elements), countPages(w.getNodeBytes())-1)
	offset := uint32(elementBytes * len(w.elements))
	for _, element := range w.elements {
		if pageFlag == leafPageFlag {
			for _, field := range [...]uint32{element.flags, offset, element.keyBytes, element.valueBytes} {
				page = littleEndian.AppendUint32(page, field)
			}
		} else {
			page = littleEndian.AppendUint32(littleEndian.AppendUint32(page, offset), element.keyBytes)
			page = littleEndian.AppendUint64(page, uint64(element.child))
		}
		offset += element.keyBytes + element.valueBytes - elementBytes
	}
	w.writePages(append(page, w.data...))
	w.nodes, w.elements, w.data = append(w.nodes, node), w.elements[:0], w.data[:0]
}

// finishTree returns the root of the elements that were added since its last call.
func (w *treeWriter) finishTree() pageID {
	w.finishNode(leafPageFlag)
	for len(w.nodes) > 1 {
		children := w.nodes
		w.nodes = nil
		// The branches get equal shares, because bbolt panics when it rebalances the only child of a branch.
		branchCount := (len(children) + branchFanOut - 1) / branchFanOut
		for index := range branchCount {
			for _, child := range children[index*len(children)/branchCount : (index+1)*len(children)/branchCount] {
				w.elements = append(w.elements, writtenElement{keyBytes: uint32(len(child.firstKey)), child: child.id})
				w.data = append(w.data, child.firstKey...)
			}
			w.finishNode(branchPageFlag)
		}
	}
	root := w.nodes[0].id
	w.nodes = nil
	return root
}
