package pair

import "os"

// WipeStandIn removes the folder beside the witness, so that what the side has answered alone is in its data folder only. The server must not be running.
func (s *Server) WipeStandIn() error {
	if s.Running() {
		return s.errDiskInUse()
	}
	return os.RemoveAll(s.Witness + ".stand-in")
}
