package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

var errTruncated = errors.New("the file ends before its last record; its writer was not closed")

// readShard passes each record of a shard's file to visit, and returns the record count.
func readShard(
	ctx context.Context, directory string, shard int, manifest *Manifest, visit func(*record),
) (int64, error) {
	path := getShardPath(directory, shard)
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	d := newDecoder(shard, manifest, visit)
	if err := d.readFile(ctx, &io.LimitedReader{R: file, N: info.Size()}); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return d.recordCount, nil
}

func (d *decoder) readFile(ctx context.Context, file *io.LimitedReader) error {
	header, err := readBytes(file, nil, fileHeaderBytes)
	if err != nil {
		return err
	}
	if string(header[:len(fileMagic)]) != fileMagic {
		return errors.New("not a history file")
	}
	version := int(binary.LittleEndian.Uint32(header[len(fileMagic):]))
	if err := checkFormatVersion(version); err != nil {
		return err
	}
	if shard := binary.LittleEndian.Uint32(header[len(fileMagic)+4:]); int(shard) != d.shard {
		return fmt.Errorf("the file holds shard %d; expected shard %d", shard, d.shard)
	}
	var block []byte
	var checksum uint32
	for !d.isClosed {
		if err := ctx.Err(); err != nil {
			return err
		}
		if header, err = readBytes(file, header, blockHeaderBytes); err != nil {
			return err
		}
		if block, err = readBytes(file, block, int(binary.LittleEndian.Uint32(header))); err != nil {
			return err
		}
		if version == firstFormatVersion {
			checksum = 0
		}
		checksum = crc32.Update(checksum, checksumTable, block)
		if checksum != binary.LittleEndian.Uint32(header[4:]) {
			return fmt.Errorf("checksum mismatch in the block after record %d", d.recordCount)
		}
		if err := d.decodeBlock(block); err != nil {
			return err
		}
	}
	if file.N != 0 {
		return fmt.Errorf("%d bytes follow the last record", file.N)
	}
	return nil
}

// readBytes reads length bytes into buffer. It allocates no more than the file holds.
func readBytes(file *io.LimitedReader, buffer []byte, length int) ([]byte, error) {
	if int64(length) > file.N {
		return nil, errTruncated
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	_, err := io.ReadFull(file, buffer)
	return buffer, err
}
