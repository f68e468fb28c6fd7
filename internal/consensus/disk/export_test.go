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
