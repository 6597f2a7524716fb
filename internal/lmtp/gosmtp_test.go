package lmtp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
)

// library is the alternative: the same front end on go-smtp.
type library struct{ got chan<- string }

func (library) Reset()                               {}
func (library) Logout() error                        { return nil }
func (library) Mail(string, *smtp.MailOptions) error { return nil }
func (library) Rcpt(string, *smtp.RcptOptions) error { return nil }

func (l library) LMTPData(r io.Reader, _ smtp.StatusCollector) error { return l.Data(r) }

func (l library) Data(r io.Reader) error {
	if l.got == nil {
		_, err := io.Copy(io.Discard, r)
		return err
	}
	m, err := io.ReadAll(r)
	l.got <- string(m)
	return err
}

func serveLibrary(t testing.TB, got chan<- string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return library{got}, nil }))
	s.LMTP, s.MaxLineLength, s.ReadTimeout = true, 0, time.Second
	go s.Serve(l)
	t.Cleanup(func() { s.Close() })
	return l.Addr().String()
}

func BenchmarkLibrary(b *testing.B) { benchmark(b, serveLibrary(b, nil)) }

// TestLibraryBytes logs the messages that go-smtp doesn't hand over exactly.
func TestLibraryBytes(t *testing.T) {
	got := make(chan string, 1)
	addr := serveLibrary(t, got)
	for _, m := range append(awkward, "ends in two CRs\r\r\n") {
		d := greet(t, addr)
		d.say(envelope+"DATA\r\n", "250 250 354")
		d.say(stuff(m), "")
		if stored := <-got; stored != m {
			t.Logf("sent %.80q, got %.80q", m, stored)
		}
	}
}
