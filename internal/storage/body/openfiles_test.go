package body_test

import (
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

// Bug N22. It replaces the process's budget, so it must not be parallel.
func TestSlowReadersAreRefusedBeforeTheFilesRunOut(t *testing.T) {
	defer func(real *openfiles.Budget) { openfiles.Process = real }(openfiles.Process)
	openfiles.Process = openfiles.New(64)
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		id := s.Deliver([]byte("mail"))
		first := must.Get(s.Read(id))(t)
		for range openfiles.Process.Room(openfiles.Body) {
			defer must.Get(s.Read(id))(t).Close()
		}
		_, err := s.Read(id)
		expect(t, err, syscall.EMFILE)
		if body.Absent(err) {
			t.Error("the message passes for lost")
		}
		first.Close()
		must.Succeed(t, s.Get(id))
	})
}
