package state

// BumpRevision exposes bumpRevision to the package's external tests.
func (m *Machine) BumpRevision(unixMicroseconds int64) { m.bumpRevision(unixMicroseconds, false, 0) }
