package disk

import "os"

// ReplaceLogFile makes the store write and sync file instead of its last segment, which it closes.
func (s *Store) ReplaceLogFile(file *os.File) error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	replaced := s.log.file
	s.log.file = file
	return replaced.Close()
}

// ReplaceInodeReader makes the package identify files by readInode, until the result is called.
func ReplaceInodeReader(readInode func(path string) (uint64, error)) (restore func()) {
	readFileIdentity = func(path string) (fileIdentity, error) {
		inode, err := readInode(path)
		return fileIdentity{Inode: inode}, err
	}
	return func() { readFileIdentity = statFileIdentity }
}

// GetSegmentSize returns the bytes of the last segment without its padding.
func (s *Store) GetSegmentSize() int {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return int(s.log.size)
}
