package route

// IsServing reports whether the node can keep watches current. The Notice of an unresponsive session may be of any age.
func (s *Session) IsServing() bool { return s.Notice.Serving && !s.unresponsive }
