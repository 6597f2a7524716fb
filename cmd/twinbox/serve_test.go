package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func readyz(s *pair.Server) string {
	response, err := http.Get("http://" + s.Admin + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(string(text))
}

func awaitLink(t *testing.T, p *pair.Pair) {
	t.Helper()
	must.Await(t, "the sides are linked", func() bool { return readyz(p.A) == "ready, linked" && readyz(p.B) == "ready, linked" })
}

// pairWithMail returns a linked pair whose first user has this many messages.
func pairWithMail(t *testing.T, messages int) *pair.Pair {
	p := pairtest.Start(t, pair.Options{})
	awaitLink(t, p)
	for i := range messages {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), fmt.Sprint(p.A.LMTP, i)))
	}
	expectMail(t, p, messages)
	return p
}

func expectMail(t *testing.T, p *pair.Pair, want int) {
	t.Helper()
	for _, s := range p.Servers() {
		if got := inbox(s.IMAP, pair.User(0), pair.Password); got != want {
			t.Errorf("side %v has %d messages, want %d", s.Side, got, want)
		}
	}
}

func TestRefusedStartChangesNothing(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	for why, extra := range map[string]string{
		`unknown key "imap.colour"`: "imap.colour = 1",
		"the pair's key":            `peer.key_file = "absent"`,
		"accounts file":             `accounts = "absent"`,
		"certificate":               `tls = {cert_file = "absent", key_file = "absent"}`,
		"address already in use":    fmt.Sprintf("admin.listen = %q", p.A.LMTP),
	} {
		must.Succeed(t, p.A.Configure(extra))
		refuses(t, why, "serve", "--config", p.A.ConfigFile)
	}
	if files, _ := os.ReadDir(p.A.Data); len(files) > 0 {
		t.Errorf("the data folder holds %v", files)
	}
	if _, err := os.Stat(p.A.Witness); err == nil {
		t.Error("there is a witness")
	}
}

func TestFolderInUseIsRefused(t *testing.T) {
	t.Parallel()
	p, other := pairWithMail(t, 1), pairtest.New(t, pair.Options{})
	must.Succeed(t, other.A.Configure(fmt.Sprintf("data = %q", p.A.Data)))
	refuses(t, "in use", "serve", "--config", other.A.ConfigFile)
	expectMail(t, p, 1)
}

// Each case starts a wrong server in the place of side b. No mail may cross, and the
// right server must then link as if nothing had happened.
func TestWrongPeerIsRefused(t *testing.T) {
	t.Parallel()
	p, other := pairWithMail(t, 1), pairWithMail(t, 2)
	must.Succeed(t, other.Stop())
	fresh := func() string {
		dir := t.TempDir()
		return fmt.Sprintf("data = %q\nwitness = %q\n", filepath.Join(dir, "data"), filepath.Join(dir, "witness"))
	}
	for why, extra := range map[string]string{
		"different key":   fmt.Sprintf("peer.key_file = %q", filepath.Join(filepath.Dir(other.Accounts), "pair.key")),
		"same side":       fresh() + `side = "a"`,
		"different pairs": fmt.Sprintf("data = %q\nwitness = %q", other.B.Data, other.B.Witness),
		"side b":          `side = "a"`,
	} {
		must.Succeed(t, p.B.Stop())
		must.Succeed(t, p.B.Configure(extra))
		before := len(p.B.Log())
		must.Succeed(t, p.B.Start())
		must.Await(t, "b logs "+why, func() bool { return strings.Contains(p.B.Log()[before:], why) })
		if readyz(p.A) == "ready, linked" {
			t.Errorf("%s: linked", why)
		}
		p.B.Kill()
		must.Succeed(t, p.B.Configure(""))
		must.Succeed(t, p.B.Start())
		awaitLink(t, p)
		expectMail(t, p, 1)
	}
	must.Succeed(t, other.Start(t.Context()))
	awaitLink(t, other)
	expectMail(t, other, 2)
}

func TestAnotherDiskFormatIsRefused(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	must.Succeed(t, p.A.Stop())
	path := filepath.Join(p.A.Data, "label")
	label, err := os.ReadFile(path)
	must.Succeed(t, err)
	must.Succeed(t, os.WriteFile(path, []byte("twinbox format 999 and who knows what\n"), 0o600))
	refuses(t, "run a newer release", "serve", "--config", p.A.ConfigFile)
	must.Succeed(t, os.WriteFile(path, []byte("twinbox format 3 side a pair 1\n"), 0o600))
	refuses(t, "twinbox import imap", "serve", "--config", p.A.ConfigFile)
	must.Succeed(t, os.WriteFile(path, label, 0o600))
	must.Succeed(t, p.A.Start())
	awaitLink(t, p)
	expectMail(t, p, 1)
}

// A build of format 4 would pass over the records that keep a last copy, so it must not be able to come back.
func TestTheFormatBeforeIsServedAndLabelledAnew(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	must.Succeed(t, p.A.Stop())
	path := filepath.Join(p.A.Data, "label")
	label := string(must.Get(os.ReadFile(path))(t))
	line := "twinbox format 4 " + label[strings.Index(label, "side"):strings.Index(label, "checksum")]
	old := fmt.Sprintf("%schecksum %08x\n", line, crc32.ChecksumIEEE([]byte(line)))
	must.Succeed(t, os.WriteFile(path, []byte(old), 0o600))
	must.Succeed(t, p.A.Start())
	awaitLink(t, p)
	if now := string(must.Get(os.ReadFile(path))(t)); now != label || now == old {
		t.Errorf("the label of a folder that is being served is %q", now)
	}
	expectMail(t, p, 1)
}

func TestAnOldBackupOrWitnessIsRefused(t *testing.T) {
	t.Parallel()
	p, backup := pairtest.New(t, pair.Options{}), t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(backup, "manifest.json"), []byte(`{"format": 1}`), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(backup, "label"), []byte("twinbox format 3 side a pair 1\n"), 0o600))
	for _, line := range []string{"restore server " + backup, "restore account " + backup + " " + pair.User(0), "backup --check " + backup} {
		expect(t, p.A, line, 1, "twinbox import imap")
	}

	witness := make([]byte, 128)
	binary.BigEndian.PutUint32(witness, crc32.ChecksumIEEE(witness[4:]))
	must.Succeed(t, os.WriteFile(p.A.Witness, witness, 0o600))
	expect(t, p.A, "serve", 1, "twinbox import imap")
	if !bytes.Equal(witness, must.Get(os.ReadFile(p.A.Witness))(t)) {
		t.Error("the witness has changed")
	}
}
