package faults_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestAVolumeDiesUnderLoad(t *testing.T) { volumeDiesBeside(t, pairtest.Program(t)) }

// volumeDiesBeside has side b lose the volume with most of its mail, and then its process. Side a runs that program.
func volumeDiesBeside(t *testing.T, program string) {
	use := func(side *pair.Server, names ...string) (err error) {
		var quoted []string
		for _, name := range names {
			path := filepath.Join(side.Dir, name)
			quoted, err = append(quoted, fmt.Sprintf("%q", path)), errors.Join(err, os.MkdirAll(path, 0o700))
		}
		return errors.Join(err, side.Configure(fmt.Sprintf("volume_grace = '2s'\nvolumes = [%s]", strings.Join(quoted, ", "))))
	}
	s := newSceneWith(t, func(p *pair.Pair) error {
		p.A.Program = program
		return use(p.B, "doomed")
	}).underLoad()
	fromA, fromB := s.deliver(a), s.deliver(b)
	start := s.Stop(b)
	s.must(use(s.Server(b), "doomed", "other"))
	s.relink(start)

	doomed := filepath.Join(s.Server(b).Dir, "doomed")
	s.must(errors.Join(os.Rename(doomed, doomed+".away"), os.Mkdir(doomed, 0o700)))
	awaitLog := func(text string) {
		s.eventually(func() error {
			if !strings.Contains(s.Server(b).Log(), text) {
				return fmt.Errorf("side b has not said %q", text)
			}
			return nil
		})
	}
	awaitLog("a volume is missing")
	s.holds(b, inbox, fromA, fromB)
	meanwhile := s.deliver(b)
	awaitLog("a volume has been given up")
	s.relink(s.Kill(b))
	s.bothHold(inbox, fromA, fromB, meanwhile)
	s.t.Log(s.finish())
	if left, err := os.ReadDir(doomed); err != nil || len(left) > 0 {
		t.Errorf("the bare mount point has %v (%v)", left, err)
	}
}
