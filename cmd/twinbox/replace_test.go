package main

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestTheCommandThatMakesANewMachinesFilesVouchesForIt(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, `peer.lease = "1s"`, "old")
	dir := t.TempDir()
	replace := "replace-peer mail-a.example.org --dir " + dir
	expect(t, p.A, replace+" --yes", 1, "the peer is there")
	before := must.Get(examine(p.A))(t)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	awaitStatus(t, p.A, "the sides are apart", func(p status.Pair) bool { return !p.Sides[0].Linked })
	expect(t, p.A, replace, 1, "nothing was changed")
	if written := must.Get(os.ReadDir(dir))(t); len(written) > 0 {
		t.Fatalf("with no yes, it has written %v", written)
	}
	expect(t, p.A, replace+" --yes", 0, "a new side b")
	expect(t, p.A, replace+" --yes", 1, "is not empty")
	expect(t, p.A, "status", 1, "its peer's machine is gone")

	own, made := must.Get(config.Load(p.A.ConfigFile))(t), must.Get(config.Load(filepath.Join(dir, "b", "twinbox.toml")))(t)
	_, port, _ := net.SplitHostPort(p.A.Peer)
	if made.SideName != "b" || made.Peer.Address != "mail-a.example.org:"+port || slices.Contains(own.Changes(made), "peer.lease") {
		t.Errorf("the new machine is side %s, with %+v", made.SideName, made.Peer)
	}
	for _, path := range []string{own.Accounts, own.Peer.KeyFile} {
		copied := filepath.Join(dir, "b", filepath.Base(path))
		if !bytes.Equal(must.Get(os.ReadFile(path))(t), must.Get(os.ReadFile(copied))(t)) || must.Get(os.Stat(copied))(t).Mode()&0o007 != 0 {
			t.Errorf("%s differs, or lies open", copied)
		}
	}

	start(t, p.B)
	awaitCalm(t, p)
	must.Succeed(t, deliver(p.B.LMTP, ann, "new"))
	if now := must.Get(examine(p.B))(t); now.UIDValidity != before.UIDValidity || now.UIDNext-before.UIDNext > 524_288+2048 {
		t.Errorf("the inbox was %+v, and is %+v", before, now)
	}
}
