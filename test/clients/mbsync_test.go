package clients

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const mbsyncConfig = `IMAPStore far
Host localhost
Port %s
User %s
Pass %s
SSLType STARTTLS
CertificateFile %s
AuthMechs LOGIN

MaildirStore near
Path ./
Inbox ./INBOX

Channel all
Far :far:
Near :near:
Patterns INBOX
Create Near
Expunge Both
SyncState *
`

type maildir struct {
	t             *testing.T
	dir, certFile string
}

func (m maildir) sync(s *pair.Server) {
	m.t.Helper()
	_, port, _ := net.SplitHostPort(s.IMAP)
	write(m.t, m.dir, "mbsyncrc", fmt.Sprintf(mbsyncConfig, port, user, pair.Password, m.certFile))
	run(m.t, m.dir, "mbsync", "--config", "mbsyncrc", "all")
}

func (m maildir) each(visit func(path, subject string)) {
	for _, path := range must.Get(filepath.Glob(m.dir + "/INBOX/[cn][ue][rw]/*"))(m.t) {
		visit(path, subjectOf(must.Get(os.ReadFile(path))(m.t)))
	}
}

// mark gives a message Maildir flags, as a mail reader would.
func (m maildir) mark(subject, flags string) {
	m.each(func(path, found string) {
		if name, _, _ := strings.Cut(filepath.Base(path), ":"); found == subject {
			must.Succeed(m.t, os.Rename(path, m.dir+"/INBOX/cur/"+name+":2,"+flags))
		}
	})
}

func (m maildir) contents() (list []string) {
	names := strings.NewReplacer("F", ` \Flagged`, "S", ` \Seen`, "T", ` \Deleted`)
	m.each(func(path, subject string) {
		_, flags, _ := strings.Cut(path, ":2,")
		list = append(list, subject+names.Replace(flags))
	})
	slices.Sort(list)
	return list
}

func TestMbsyncThroughFailoverAndPromotion(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	p, certFile := startWithTLS(t, "")
	m := maildir{t, t.TempDir(), certFile}
	inStep := func(s *pair.Server, want ...string) {
		t.Helper()
		converged(t, p, user)
		m.sync(s)
		expect(t, "the Maildir", m.contents(), want...)
		expect(t, "the server", converged(t, p, user)["INBOX"].contents(), want...)
	}
	deliver(t, p.A, "1", "2", "3")
	inStep(p.A, "1", "2", "3")

	// A failover, with changes at both ends.
	awaitSafe(t, p)
	p.A.Kill()
	deliver(t, p.B, "4")
	m.mark("1", "S")
	m.mark("2", "T")
	write(t, m.dir, "INBOX/new/written", strings.ReplaceAll(string(letter("5")), "\r", ""))
	m.sync(p.B)
	expect(t, "the Maildir", m.contents(), `1 \Seen`, "3", "4", "5")
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	inStep(p.A, `1 \Seen`, "3", "4", "5")

	// A partition in which mbsync visits both sides, so that both serve the folder.
	pairtest.Part(t, p)
	deliver(t, p.A, "6a", "7a")
	deliver(t, p.B, "6b", "7b", "8b")
	m.sync(p.A)
	m.mark("6a", "F")
	m.mark("7a", "T")
	m.sync(p.A)
	apart := must.Get(survey(p.A, user))(t)["INBOX"]
	m.sync(p.B)
	p.Wire.Heal()
	if joined := converged(t, p, user)["INBOX"]; joined.uidOf("6a") < apart.UIDNext {
		t.Fatalf("nothing was promoted: %v became %v", apart, joined)
	}
	inStep(p.B, `1 \Seen`, "3", "4", "5", `6a \Flagged`, "6b", "7b", "8b")
	inStep(p.A, `1 \Seen`, "3", "4", "5", `6a \Flagged`, "6b", "7b", "8b")
}
