package standin_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug VT6.
func TestWhatALostMetadataDiskHadAnsweredAloneComesBack(t *testing.T) {
	tell(t, func(s *story) {
		s.useVolumes(doomed)
		want := s.outage()
		left := s.kill(a)
		s.Must(left.RemoveAll("/data"))
		s.Must(disk.MakeDir(left, "/data"))
		o := store.Options{FS: left, Dir: "/data", Volumes: []string{doomed}, Witness: "/state/witness", Side: mailbox.A}
		s.Must(must.Get(store.SurveyVolumes(o))(s.T).Accept("/data"))
		s.boot(b)
		s.Restart(a, left)
		s.expectOnBoth(want, "after the rebuild")
	}, byDefault, third)
}
