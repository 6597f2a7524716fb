package clients

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// A batch's records have crossed a narrow link, and its large body has not, when home's disk is lost.
func TestBugE8AnImportBringsAgainWhatALostDiskTookWithIt(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	home := p.Servers()[mailbox.Home(user)]
	other := p.Servers()[home.Side.Other()]
	noise := make([]byte, 4<<20)
	rand.Read(noise)
	large := "Subject: large\r\n\r\n" + base64.StdEncoding.EncodeToString(noise) + "\r\n"
	old := login(t, source, user)
	must.Get(old.Append("INBOX", "", []byte(large)))(t)
	old.do("LOGOUT")

	p.Wire.SetRate(64 << 10)
	first := make(chan error, 1)
	go func() {
		_, err := twinbox(t, other, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-")
		first <- err
	}()
	watcher := login(t, other, user)
	must.Eventually(t, func() error {
		if watcher.do("EXAMINE INBOX"); len(watcher.do("UID FETCH 1:* FLAGS").Untagged) == 0 {
			return errors.New("the batch's records have yet to cross")
		}
		return nil
	})
	home.Kill()
	must.Succeed(t, home.Wipe())
	t.Log(<-first)
	p.Wire.SetRate(0)
	must.Succeed(t, errors.Join(home.Start(), home.WaitReady(t.Context())))

	must.Eventually(t, func() error { // it fails until the sides have met
		_, err := importWith(t, source, p)
		return err
	})
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, home, "", "loss"))(t), "No mail is known")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "large")
}
