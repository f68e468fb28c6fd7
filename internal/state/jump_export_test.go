package state

// JumpRevision exposes jumpRevision to the package's external tests.
func (m *Machine) JumpRevision(unixMicroseconds int64) { m.jumpRevision(unixMicroseconds, false, 0) }
