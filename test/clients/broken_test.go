package clients

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// breaksOff returns an address that leads to a server, and ends each connection once that has sent so many bytes.
func breaksOff(t *testing.T, server string, after int64) string {
	return breakingProxy(t, server, after, func(net.Listener) {})
}

// goesAway is breaksOff for a server that then takes no other connection.
func goesAway(t *testing.T, server string, after int64) string {
	return breakingProxy(t, server, after, func(l net.Listener) { l.Close() })
}

func breakingProxy(t *testing.T, server string, after int64, then func(net.Listener)) string {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		if far, err := net.Dial("tcp", server); err == nil {
			defer far.Close()
			go io.Copy(far, near)
			io.CopyN(near, far, after)
			then(l)
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go pass(near)
		}
	}()
	return l.Addr().String()
}

func TestAnImportThatBreaksOffGoesOnFromItsLastThousand(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	old := login(t, source, user)
	must.Get(old.Append("INBOX", "", append(letter("copied"), bytes.Repeat([]byte("12345678\r\n"), 100)...)))(t)
	for range 11 {
		old.do("SELECT INBOX")
		old.do("COPY 1:* INBOX")
	}
	const inTheSecondThousand = 1_800_000
	out, _ := twinbox(t, p.A, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+goesAway(t, source.IMAP, inTheSecondThousand), "-")
	says(t, out, "FAILED")
	says(t, importFrom(t, source, p), "1,048 new messages", "1 of 1 account up")
	alike(t, source, p.B)
}

func TestABackupThatBreaksOffLeavesTheLastOneAsItWas(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	deliver(t, p.A, "early")
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	first := must.Get(filepath.Glob(backups + "/2*"))(t)
	large := letter("late")
	for len(large) < 1<<20 {
		large = append(large, rand.Text()+"\r\n"...)
	}
	must.Get(login(t, p.A, user).Append("INBOX", "", large))(t)

	if out, err := twinbox(t, p.A, "", "backup", "--admin", breaksOff(t, p.A.Admin, 300_000), backups); err == nil {
		t.Fatalf("part of a backup passed for a whole one: %s", out)
	}
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t), first[0]+" is sound")
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t), "is sound")
}
