package offsite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestARestoreFillsTheVolumes(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000, 3<<20, 3<<20)
	s.follow()
	s.awaitCopy(s.A, s.B)
	s.burnDown("")
	volumes := t.TempDir()
	must.Succeed(t, errors.Join(os.Mkdir(volumes+"/1", 0o700), os.Mkdir(volumes+"/2", 0o700)))
	must.Succeed(t, s.A.Configure(fmt.Sprintf("accounts = %q\nvolumes = [%q, %q]", s.A.Dir+"/accounts", volumes+"/1", volumes+"/2")))
	s.read(s.A, "restore", "server", s.target)
	if stray := must.Get(filepath.Glob(s.A.Data + "/bodies/*.seg"))(t); len(stray) > 0 {
		t.Errorf("the data folder has %v", stray)
	}
	must.Succeed(t, os.WriteFile(s.B.Dir+"/accounts", must.Get(os.ReadFile(s.A.Dir+"/accounts"))(t), 0o600))
	pairtest.Link(t, s.Pair)
	s.awaitLink()
	s.expectInbox(0, want)
}

// Bug BK12.
func TestARestoreUsesTheMailThatTheVolumesStillHave(t *testing.T) {
	t.Parallel()
	s := &site{Pair: pairtest.New(t, pair.Options{Users: users}), t: t, target: filepath.Join(t.TempDir(), "copy")}
	volume := t.TempDir()
	must.Succeed(t, s.A.Configure(fmt.Sprintf("volumes = [%q]", volume)))
	pairtest.Link(t, s.Pair)
	want := s.deliver(s.A, 0, 1000, 3<<20, 3<<20, 3<<20)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	must.Succeed(t, errors.Join(s.Stop(), os.RemoveAll(s.A.Data), s.B.Wipe()))
	segments := func() []string { return must.Get(filepath.Glob(volume + "/bodies/*.seg"))(t) }
	before := segments()
	must.Succeed(t, os.Remove(before[0]))

	s.read(s.A, "restore", "server", s.target)
	if after := segments(); len(after) > len(before) {
		t.Errorf("the volume had %d files of mail, and has %d", len(before), len(after))
	}
	pairtest.Link(t, s.Pair)
	s.awaitLink()
	s.expectInbox(0, want)
}

// Bug FB2.
func TestASideWithVolumesIsRestoredThoughItsPeerHasGoneOn(t *testing.T) {
	t.Parallel()
	s := &site{Pair: pairtest.New(t, pair.Options{Users: users}), t: t, target: filepath.Join(t.TempDir(), "copy")}
	must.Succeed(t, s.A.Configure(fmt.Sprintf("volumes = [%q]", t.TempDir())))
	pairtest.Link(t, s.Pair)
	want := s.deliver(s.A, 1, 1000)
	s.imap(s.A, 0, appendDraft)
	s.follow()
	s.awaitCopy(s.A, s.B)
	must.Succeed(t, errors.Join(s.A.Stop(), os.RemoveAll(s.A.Data)))
	s.emptyInbox(s.B, 0)
	s.awaitCopy(s.B)

	s.read(s.A, "restore", "server", s.target)
	must.Succeed(t, s.A.Start())
	s.awaitLink()
	s.expectInbox(1, want)
}

// Bug EB4. The copy lacks a message, but no body is left for a gap to keep.
func TestARestoreToBlankVolumesMakesNoGap(t *testing.T) {
	t.Parallel()
	s := &site{Pair: pairtest.New(t, pair.Options{Users: users}), t: t, target: filepath.Join(t.TempDir(), "copy")}
	volume := t.TempDir()
	must.Succeed(t, s.A.Configure(fmt.Sprintf("volumes = [%q]", volume)))
	pairtest.Link(t, s.Pair)
	s.deliver(s.A, 0, 1000)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	must.Succeed(t, s.B.Stop())
	s.deliver(s.A, 0, 1000)
	s.A.Kill()
	must.Succeed(t, errors.Join(os.RemoveAll(s.A.Data), os.RemoveAll(volume+"/bodies")))
	s.read(s.A, "restore", "server", s.target)
	pairtest.Link(t, s.Pair)
	s.awaitLink()
	if gaps := must.Get(statusOf(s.A))(t).Sides[0].Gaps; len(gaps) > 0 {
		t.Errorf("it knows of %v", gaps)
	}
}

func TestMailThatGoesDownToAColdVolumeIsNotSentAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 300_000, 300_000, 300_000, 3<<20)
	s.follow()
	s.awaitCopy(s.A, s.B)
	_, before := s.objects("*/*")
	cold := t.TempDir()
	must.Succeed(t, errors.Join(s.A.Stop(), s.A.Configure(fmt.Sprintf("cold_volumes = [%q]\ncold_after = \"1s\"", cold)), s.A.Start()))
	must.Await(t, "all has gone down", func() bool { return len(must.Get(filepath.Glob(s.A.Data+"/bodies/*.seg"))(t)) == 0 })
	s.awaitLink()
	want = append(want, s.deliver(s.A, 0, 1000)...)
	s.awaitCopy(s.A, s.B)
	if _, after := s.objects("*/*"); before < 2<<20 || after-before > 200_000 {
		t.Errorf("the copy has grown from %d bytes to %d", before, after)
	}
	s.expectInbox(0, want)
}
