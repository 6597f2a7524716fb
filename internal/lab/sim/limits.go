package sim

// tendLimits is for a side that is linked.
func (s *server) tendLimits() {
	if s.caughtUp() && len(s.Aside()) == 0 && s.disk.RelyOnLimits() {
		s.sync()
	}
}
