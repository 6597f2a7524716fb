package clients

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug J14.
func TestTheSourcesNewMailKeepsItsUIDThoughMachinesAreLostBetweenRuns(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	importFrom(t, source, p, "--more")
	for i, lost := range []*pair.Server{p.A, p.B} {
		awaitSafe(t, p)
		lost.Kill()
		must.Succeed(t, errors.Join(lost.Wipe(), os.RemoveAll(lost.Witness), lost.Start()))
		converged(t, p, user)
		awaitSafe(t, p)
		deliver(t, source, []string{"2", "3"}[i])
		importFrom(t, source, p, "--more")
	}
	inbox := converged(t, p, user)["INBOX"]
	if inbox.uidOf("2") != 2 || inbox.uidOf("3") != 3 {
		t.Errorf("the source has UIDs 1 to 3, and INBOX is %v", inbox)
	}

	importFrom(t, source, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
}

// Bug J14. A batch that is slow to cross must not keep the sides from agreeing that the account is being imported.
func TestAnImportKeepsItsUIDsThoughHomesPeerIsLostInTheFirstBatch(t *testing.T) {
	t.Parallel()
	const messages = 1200
	source, p := inboxOf(messages), operated(t, "")
	lost := p.Servers()[mailbox.Home(user).Peer()]
	awaitSafe(t, p)
	p.Wire.SetRate(20 << 10)
	before, ended := p.Wire.Bytes(), make(chan error, 1)
	go func() {
		_, err := source.importTo(t, p, "--more")
		ended <- err
	}()
	must.Await(t, "a part of the batch", func() bool { return p.Wire.Bytes() > before+30<<10 })
	lost.Kill()
	if <-ended == nil {
		t.Fatal("the run was not cut short")
	}
	p.Wire.SetRate(0)
	must.Succeed(t, errors.Join(lost.Wipe(), os.RemoveAll(lost.Witness), lost.Start()))
	converged(t, p, user)
	awaitSafe(t, p)
	out := must.Get(source.importTo(t, p))(t)
	inbox := converged(t, p, user)["INBOX"]
	if n, last := len(inbox.contents()), inbox.uidOf("0.1200"); n != messages || last != messages {
		t.Errorf("INBOX has %d messages, and the last has UID %d: %s", n, last, out)
	}
}

// Bug V12.
func TestNoClientSeesAnImportedUIDGoThoughHomeIsDeclaredGone(t *testing.T) {
	t.Parallel()
	const last = 40
	source, p := inboxOf(last), operated(t, "")
	var padding []byte
	for range 4000 {
		padding = fmt.Appendf(padding, "%s\r\n", rand.Text())
	}
	literal := regexp.MustCompile(`(?s)\{\d+\}\r\n(From.*?About \S+\r\n)`)
	source.edit = func(answer string) string {
		return literal.ReplaceAllStringFunc(answer, func(whole string) string {
			text := literal.FindStringSubmatch(whole)[1] + string(padding)
			return fmt.Sprintf("{%d}\r\n%s", len(text), text)
		})
	}
	lost := p.Servers()[mailbox.Home(user).Peer()]
	awaitSafe(t, p)
	p.Wire.SetRate(50 << 10)
	ended := make(chan error, 1)
	go func() {
		_, err := source.importTo(t, p, "--more")
		ended <- err
	}()
	must.Await(t, "the last UID", func() bool {
		s := login(t, lost, user)
		defer s.Close()
		_, unopened := s.Do("EXAMINE INBOX")
		result, err := s.Do("UID FETCH %d FLAGS", last)
		return unopened == nil && err == nil && len(result.Messages()) == 1
	})
	reader := login(t, lost, user)
	reader.do("EXAMINE INBOX")
	p.Wire.Cut()
	must.Await(t, "the declaration", func() bool {
		_, err := twinbox(t, lost, "", "declare-gone", "--yes")
		return err == nil
	})
	_, err := reader.Do("UID FETCH %d BODY.PEEK[]", last)
	if err == nil || strings.Contains(err.Error(), "EXPUNGEISSUED") {
		t.Errorf("a client has seen the UID go: %v", err)
	}

	lost.Kill()
	<-ended
	p.Wire.SetRate(0)
	p.Wire.Heal()
	must.Succeed(t, errors.Join(lost.Wipe(), lost.Start()))
	inbox := converged(t, p, user)["INBOX"]
	if n := len(inbox.contents()); n != last {
		t.Fatalf("INBOX has %d messages", n)
	}
	if uid := inbox.uidOf("0.40"); uid != last {
		t.Errorf("the last message has UID %d", uid)
	}
}

// Bug V12.
func TestAnImportGoesOnAfterItsAccountWasServedBesideADeclaredLoss(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	importFrom(t, source, p, "--more")
	awaitSafe(t, p)
	p.B.Kill()
	login(t, p.A, user).do("EXAMINE INBOX")
	deliver(t, p.A, "own")
	_, err := login(t, p.A, user).Do("EXAMINE INBOX")
	if err == nil || !strings.Contains(err.Error(), "UNAVAILABLE") {
		t.Errorf("a side that has not declared its peer gone answers %v", err)
	}
	must.Get(twinbox(t, p.A, "", "declare-gone", "--yes"))(t)
	login(t, p.A, user).do("EXAMINE INBOX")

	must.Succeed(t, errors.Join(p.B.Wipe(), os.RemoveAll(p.B.Witness), p.B.Start()))
	converged(t, p, user)
	awaitSafe(t, p)
	deliver(t, source, "2")
	importFrom(t, source, p)
	inbox := converged(t, p, user)["INBOX"]
	if len(inbox.contents()) != 3 || min(inbox.uidOf("1"), inbox.uidOf("2"), inbox.uidOf("own")) == 0 {
		t.Errorf("INBOX is %v", inbox)
	}
}

func TestAnAccountThatGetsMailIsServedAloneThoughMoreRunsWereToCome(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	importFrom(t, source, p, "--more")
	deliver(t, p.A, "2")
	converged(t, p, user)
	importFrom(t, source, p, "--more")
	awaitSafe(t, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
}

// Bug B30.
func TestStatusNamesAnAccountThatAnImportHasLeftUnserved(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	awaitNamed := func(want bool) {
		t.Helper()
		must.Await(t, "the status", func() bool {
			out, _ := twinbox(t, p.B, "", "status")
			return regexp.MustCompile("an import has not ended.*"+user).MatchString(out) == want
		})
	}
	importFrom(t, source, p, "--more")
	p.A.Kill()
	awaitNamed(true)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Start()))
	awaitNamed(true)

	must.Succeed(t, p.A.Start())
	converged(t, p, user)
	awaitSafe(t, p)
	importFrom(t, source, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
	awaitNamed(false)
}
