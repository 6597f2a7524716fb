package main

// While one disk is being replaced, a flipped bit comes to light in the other's metadata. What lay behind it is left out of the
// salvage, and no peer has it. Nothing says that mail was lost: status is OK, and `twinbox loss` and `twinbox verify` find nothing.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestBugK6StatusIsNotOKAfterASalvageHasLeftMailOut(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: no damage", true: "one bit of the manifest"}[damaged], func(t *testing.T) {
			t.Parallel()
			const messages = 20
			p := pairWithMail(t, messages)
			awaitCalm(t, p)
			must.Succeed(t, p.B.Stop())
			start(t, p.B)
			awaitCalm(t, p)
			time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe()))
			if damaged {
				manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(p.B.Data, "meta", "MANIFEST-*")))(t))
				data := must.Get(os.ReadFile(manifest))(t)
				data[len(data)/2] ^= 1
				must.Succeed(t, os.WriteFile(manifest, data, 0o600))
			}

			start(t, p.A, p.B)
			awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return p.State != status.Apart && p.State != status.Down })
			time.Sleep(5 * time.Second)
			if left := inbox(p.B.IMAP, pair.User(0), pair.Password); left != messages {
				if out, err := command(t, "status", "--config", p.B.ConfigFile).CombinedOutput(); err == nil {
					t.Errorf("%d messages of %d are left, and status says:\n%s", left, messages, out)
				}
			}
		})
	}
}
