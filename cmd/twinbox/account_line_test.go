package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug F10. A side remembers the names that either account file has had, so that they get 451 and never 550. It doesn't remember
// their aliases. So when a line goes missing, or only the peer has it yet, mail for that account's aliases bounces.
func TestTheAliasOfAMissingLineIsNotBounced(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, firstLine+"ann@x:{PLAIN}a::::::aliases=sales@x\n")
	}
	answers(t, p.B, "sales@x", 250)
	awaitCalm(t, p.Pair)
	p.write(p.B, firstLine)
	p.awaitWarning(p.B, "missing from this side's account file")
	answers(t, p.B, "ann@x", 451)
	answers(t, p.B, "sales@x", 451)
}

// Bug F14. An account's name may have a "+". Its mail is taken only for as long as the part before that is nobody's name.
// `account add` of that part succeeds, and from then on the new account gets all of the other's mail.
func TestANewAccountTakesNoOtherAccountsMail(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "firm", "add smith+jones@x")
	answers(t, p.A, "smith+jones@x", 250)
	add := exec.CommandContext(t.Context(), pairtest.Program(t), "account", "add", "smith@x", "--scheme", "SSHA", "--config", p.A.ConfigFile)
	add.Stdin = strings.NewReader("other\n")
	_ = add.Run() // to refuse the name would be right too
	answers(t, p.A, "smith+jones@x", 250)
	if got := inbox(p.A.IMAP, "smith+jones@x", "firm"); got != 2 {
		t.Errorf("smith+jones@x has %d of its 2 messages, and smith@x has %d", got, inbox(p.A.IMAP, "smith@x", "other"))
	}
}

// Bug Q19.
func TestMailForARemovedOrRenamedAddressIsNotTakenForADetail(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, firstLine+"first+removed@x:{PLAIN}r\nfirst+renamed@x:{PLAIN}r\n")
	}
	p.start(p.A, p.B)
	p.account(p.A, "", "remove first+removed@x")
	p.account(p.A, "", "rename first+renamed@x second@x")
	for _, s := range p.Servers() {
		for _, address := range []string{"first+removed@x", "first+renamed@x"} {
			answers(t, s, address, 550)
		}
		answers(t, s, "first+Lists@x", 250)
	}
	if got := inbox(p.A.IMAP, "first@x", "first"); got != 2 {
		t.Errorf("first@x has %d messages, want its own 2", got)
	}
	p.write(p.A, "first@x:{PLAIN}first::::::aliases=first+removed@x\n")
	awaitAnswer(t, p.A, "first+removed@x", 250)
}

// Bug F8. A generated account file has a renamed account's new name, but lacks its key=. Such a name's mail is to be deferred.
// Until the side has reviewed the file, which takes up to a quarter of a second, it takes the line for a first owner's:
// it answers 250, and files the mail under a key that nobody will have once the line has been put right.
func TestMailIsNotFiledUnderALineThatHasLostItsKey(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	p.account(p.A, "", "rename ann@x anne@x")
	good := string(must.Get(os.ReadFile(p.file(p.A)))(t))
	accepted := 0
	for range 4 { // a review may happen to come first
		p.write(p.A, strings.Replace(good, "key=ann@x", "", 1))
		time.Sleep(20 * time.Millisecond)
		if deliver(p.A.LMTP, "anne@x", rand.Text()) == nil {
			accepted++
		}
		p.awaitWarning(p.A, "put the line back")
		p.write(p.A, good)
		awaitCalm(t, p.Pair)
	}
	if got := inbox(p.A.IMAP, "anne@x", "a"); got != accepted {
		t.Errorf("%d deliveries got a 250, and INBOX has %d messages", accepted, got)
	}
}

// Bug Q10. While the peer is declared gone a renamed account's name is free at once. The side that then starts has the name's old line.
func TestASideThatStartsBesideItsPeerFilesNoMailByAnOldLine(t *testing.T) {
	t.Parallel()
	for _, machine := range []string{"its own machine", "a new machine"} {
		t.Run(machine, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, `peer.lease = "10s"`) // so that the sides link within one, however busy the machine is
			p.account(p.A, "o", "add other@x")
			if must.Succeed(t, p.B.Stop()); machine == "a new machine" {
				p.replaceMachine(p.B)
			}
			awaitStatus(t, p.A, "the sides are apart", func(p status.Pair) bool { return !p.Sides[0].Linked })
			expect(t, p.A, "declare-gone --yes", 0)
			p.account(p.A, "", "rename first@x second@x")
			p.account(p.A, "new", "add first@x")
			must.Succeed(t, p.B.Start())
			must.Eventually(t, func() error { return deliver(p.B.LMTP, "first@x", "for the new owner") })
			awaitCalm(t, p.Pair)
			if renamed, added := inbox(p.A.IMAP, "second@x", "first"), inbox(p.A.IMAP, "first@x", "new"); renamed != 0 || added != 1 {
				t.Errorf("the renamed account has %d messages, want none, and the new one %d, want 1", renamed, added)
			}
		})
	}
}

// Bug F13. An account is added while a side is down. When that side starts, it takes mail before it has tried its peer, which is
// up and could tell it within moments. Logins wait for that, and deliveries don't: they get 550.
func TestASideThatHasJustStartedBouncesNoNameThatItsPeerKnows(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.Wire.SetDelay(10 * time.Millisecond)
	must.Await(t, "the sides have compared their names", func() bool {
		reply, _ := errors.AsType[client.Reply](deliver(p.B.LMTP, "nobody@x", rand.Text()))
		return reply.Code == 550
	})
	must.Succeed(t, p.B.Stop())
	p.account(p.A, "a", "add ann@x")
	time.Sleep(time.Second) // until then a side takes its file to be half written
	must.Succeed(t, p.B.Start())
	var first, last time.Time
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		err := deliver(p.B.LMTP, "ann@x", rand.Text())
		if reply, _ := errors.AsType[client.Reply](err); reply.Code == 550 {
			if last = time.Now(); first.IsZero() {
				first = last
			}
		} else if err == nil {
			break
		}
	}
	if !first.IsZero() {
		t.Errorf("side b answered 550 for %v", last.Sub(first))
	}
}

// Bug K7. A side that is apart from its peer answers 550 for every name that it hasn't heard of, although it knows that it can't ask.
// So all mail that reaches it for an account that was added during the partition, or during its own outage, bounces for good.
// A server of a fleet answers 451 in the same state: only the one who can know may call a name unknown.
func TestMailForAnAccountThatWasAddedWhileApartIsNotBounced(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: linked", true: "apart"}[apart], func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			answers(t, p.B, "nobody@x", 550)
			if apart {
				pairtest.Part(t, p.Pair)
			}
			add := command(t, "account", "add", "ann@x", "--scheme", "SSHA", "--config", p.A.ConfigFile)
			add.Stdin = strings.NewReader("secret\n")
			out, _ := add.CombinedOutput()
			answers(t, p.A, "ann@x", 250)

			if reply, _ := errors.AsType[client.Reply](deliver(p.B.LMTP, "ann@x", rand.Text())); reply.Code >= 500 {
				t.Errorf("side b bounces mail for an account that exists: %v\nthe command had said: %s", reply, out)
			}
		})
	}
}

// Bug O4. A side whose rebuild is cut short once its mailboxes are current refuses IMAP for every account whose bodies have yet to come. But /readyz says
// "ready, alone". So the shipped HAProxy keeps all clients on that side, and sends none to its peer, which is up and has all the mail.
func TestASideThatRefusesItsAccountsIsNotReady(t *testing.T) {
	t.Parallel()
	const users = 10
	p := pairtest.Start(t, pair.Options{Users: users})
	for i := range users {
		for range 10 {
			must.Succeed(t, deliver(p.B.LMTP, pair.User(i), fmt.Sprintf("large\r\n\r\n%x", bodytest.Noise(100<<10))))
		}
	}
	awaitCalm(t, p)
	p.Wire.SetRate(256 << 10)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	start(t, p.A)
	awaitStatus(t, p.A, "only bodies are left", func(p status.Pair) bool { return p.Sides[0].Current && !p.Sides[0].Refilling })
	p.Wire.Cut()
	awaitStatus(t, p.A, "the sides are apart", func(p status.Pair) bool { return !p.Sides[0].Linked })

	last := pair.User(users - 1)
	if n := inbox(p.B.IMAP, last, pair.Password); n != 10 {
		t.Fatalf("b shows %d messages", n)
	}
	serves := inbox(p.A.IMAP, last, pair.Password) >= 0
	for _, path := range []string{"/readyz", "/readyz?own"} {
		r := must.Get(http.Get("http://" + p.A.Admin + path))(t)
		said, _ := io.ReadAll(r.Body)
		if r.Body.Close(); r.StatusCode == http.StatusOK && !serves {
			t.Errorf("a refuses IMAP, and its %s says %d %q", path, r.StatusCode, said)
		}
	}
}
