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

// losingABatch returns a pair whose home has lost its disk when a batch's records had crossed a narrow link, and its large body had not.
func losingABatch(t *testing.T, folder string) (*pair.Server, *pair.Pair) {
	source, p := dovecot(t, ""), operated(t, stayLinked)
	home := p.Servers()[mailbox.Home(user)]
	other := p.Servers()[home.Side.Other()]
	noise := make([]byte, 4<<20)
	rand.Read(noise)
	large := "Subject: large\r\n\r\n" + base64.StdEncoding.EncodeToString(noise) + "\r\n"
	old := login(t, source, user)
	if folder != "INBOX" {
		old.do("CREATE %s", folder)
	}
	must.Get(old.Append(folder, "", []byte(large)))(t)
	old.do("LOGOUT")

	p.Wire.SetRate(64 << 10)
	first := make(chan error, 1)
	go func() {
		_, err := twinbox(t, other, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-")
		first <- err
	}()
	watcher := login(t, other, user)
	must.Eventually(t, func() error {
		if _, err := watcher.Do("EXAMINE %s", folder); err != nil || len(watcher.do("UID FETCH 1:* FLAGS").Untagged) == 0 {
			return errors.New("the batch's records have yet to cross")
		}
		return nil
	})
	home.Kill()
	must.Succeed(t, home.Wipe())
	t.Log(<-first)
	p.Wire.SetRate(0)
	must.Succeed(t, errors.Join(home.Start(), home.WaitReady(t.Context())))
	return source, p
}

func TestBugE8AnImportBringsAgainWhatALostDiskTookWithIt(t *testing.T) {
	t.Parallel()
	source, p := losingABatch(t, "INBOX")
	home := p.Servers()[mailbox.Home(user)]
	must.Eventually(t, func() error { // it fails until the sides have met
		_, err := importWith(t, source, p)
		return err
	})
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, home, "", "loss"))(t), "No mail is known")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "large")
}

func TestBugE8NorDoesItBringThatTwiceFromASourceThatWasRebuilt(t *testing.T) {
	t.Parallel()
	source, p := losingABatch(t, "Work")
	must.Await(t, "the lost message is hidden", func() bool { return len(converged(t, p, user)["Work"].Mail) == 0 })
	login(t, p.A, user).append("Work", "", "ours")
	old := login(t, source, user)
	for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY 1 Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
		old.do("%s", command)
	}
	must.Eventually(t, func() error { // it fails until the sides have met
		_, err := importWith(t, source, p, "--replace")
		return err
	})
	awaitSafe(t, p)
	for _, s := range p.Servers() { // which also has it look again for what it had lost
		says(t, must.Get(twinbox(t, s, "", "loss"))(t), "No mail is known")
	}
	expect(t, "Work", converged(t, p, user)["Work"].contents(), "large", "ours")
}
