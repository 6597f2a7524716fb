package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// No earlier backup shows that the pair has had mail, and the machine has no witness that would.
func TestBugJ22TheFirstBackupOfANewMachineIsNotCalledWhole(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	must.Succeed(t, errors.Join(p.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	start(t, p.B)
	expect(t, p.B, "backup "+root, 1, "is incomplete")
	if whole := must.Get(filepath.Glob(filepath.Join(root, "*Z")))(t); len(whole) > 0 {
		t.Errorf("%v would be taken for the newest", whole)
	}
	start(t, p.A)
	must.Eventually(t, func() error { return command(t, "backup", root, "--config", p.B.ConfigFile).Run() })
}

func TestANewPairCanBeBackedUpAsSoonAsItHasStarted(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	start(t, p.A, p.B)
	for _, s := range p.Servers() {
		expect(t, s, "backup "+t.TempDir(), 0)
	}
}
