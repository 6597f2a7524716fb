package lmtp

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"twinbox.dev/twinbox/internal/mail/backend"
)

const envelope = "MAIL FROM:<s@y>\r\nRCPT TO:<u@x>\r\n"

var awkward = []string{
	"",
	"\r\n",
	".\r\n",
	"..\r\n.\r\n. \r\n",
	"bare\nLF\n.\nand\rCR\r.\r.\r\n",
	"x\n.\r\nMAIL FROM:<smuggled@y>\r\n",
	"x\r\n.\nMAIL FROM:<smuggled@y>\r\n",
	"two CRs\r\r\n.\r\r\n",
	"\x00\xff\xfe\r\n",
	strings.Repeat("long", 100_000) + "\r\n",
	strings.Repeat(".\r\n", 50_000),
}

// converse runs a dialogue, given as what to send and the codes to expect in turn,
// and returns what was stored.
func converse(t *testing.T, store *memStore, steps ...string) []string {
	t.Helper()
	server, addr := serve(t, options(store))
	d := greet(t, addr)
	for step := range slices.Chunk(steps, 2) {
		d.say(step[0], step[1])
	}
	d.say("QUIT\r\n", "221")
	d.expectEnd()
	server.Shutdown(context.Background())
	if store.held != 0 {
		t.Errorf("%d bodies were not released", store.held)
	}
	slices.Sort(store.stored)
	return store.stored
}

func TestBytesAreKeptExactly(t *testing.T) {
	for _, m := range awkward {
		half := len(m) / 2
		got := converse(t, &memStore{},
			envelope+"DATA\r\n", "250 250 354", stuff(m), "250",
			envelope+fmt.Sprintf("BDAT %d\r\n%sBDAT %d LAST\r\n%s", half, m[:half], len(m)-half, m[half:]), "250 250 250 250")
		if want := "u@x/<s@y>" + m; !slices.Equal(got, []string{want, want}) {
			t.Errorf("sent %.80q, stored %.80q", m, got)
		}
	}
}

func TestDialogues(t *testing.T) {
	limit := strings.Repeat("x", 1<<20-2) + crlf
	for name, c := range map[string]struct{ steps, stored []string }{
		"a status for each recipient": {[]string{
			"MAIL FROM:<>\r\nRCPT TO:<U@X>\r\nRCPT TO:<nobody@x>\r\nRCPT TO:<full@x>\r\nRCPT TO:<unsure@x>\r\n" +
				"RCPT TO:<broken@x>\r\nRCPT TO:<u@x>\r\nRCPT TO:<v+Sent@x>\r\nRCPT TO:<sixth@x>\r\nDATA\r\n",
			"250 250 550 250 451 250 250 250 452 354", "m\r\n.\r\n", "250 452 451 250 250",
		}, []string{"u@x/<>m\r\n", "u@x/<>m\r\n", "v@x/Sent<>m\r\n"}},
		"paths and parameters": {[]string{
			"mail from: <@relay:\"a> b\"@y> BODY=8BITMIME SIZE=1 SMTPUTF8\r\nrcpt to:<\"v+My \\\"Box\"@x> NOTIFY=NEVER\r\nbdat 1 last\r\nm", "250 250 250",
			"MAIL FROM:s@y\r\nMAIL FROM:<s@y\r\nMAIL\r\nMAIL FROM:<s@y> SIZE=x\r\nMAIL FROM:<s@y> X=1\r\n", "501 501 501 501 555",
			"MAIL FROM:<s@y> SIZE=99999999999999999999999\r\nMAIL FROM:<s@y>\r\nRCPT TO:<>\r\n", "552 250 501",
		}, []string{"v@x/My \"Box<a> b@y>m"}},
		"order of commands": {[]string{
			"EHLO x\r\nLHLO\r\nRCPT TO:<u@x>\r\nDATA\r\nWHAT\r\nSTARTTLS\r\n", "500 501 503 503 500 502",
			"MAIL FROM:<s@y>\r\nMAIL FROM:<s@y>\r\nRCPT TO:<nobody@x>\r\nDATA\r\nRSET\r\n", "250 503 550 503 250",
			"MAIL FROM:<s@y> BODY=BINARYMIME\r\nRCPT TO:<u@x>\r\nDATA\r\n", "250 250 503",
			"NOOP " + limit + "NOOP\r\n", "500 250",
		}, nil},
		"a refused chunk is not taken for commands": {[]string{
			"BDAT 6 LAST\r\nQUIT\r\n", "503",
			"MAIL FROM:<s@y>\r\nRCPT TO:<nobody@x>\r\nBDAT 6\r\nQUIT\r\n", "250 550 503",
			envelope + "BDAT 1\r\nmBDAT 6 FIRST\r\nQUIT\r\nBDAT 0 LAST\r\nBDAT -1\r\n", "250 250 250 501 503 501",
		}, nil},
		"commands between chunks": {[]string{
			envelope + "BDAT 1\r\na", "250 250 250", "RSET\r\nBDAT 0 LAST\r\n", "250 503",
			envelope + "BDAT 1\r\nbNOOP\r\nDATA\r\nBDAT 0\r\nBDAT 1 LAST\r\nc", "250 250 250 250 503 250 250",
			envelope + "BDAT 1\r\nd", "250 250 250",
		}, []string{"u@x/<s@y>bc"}},
		"size limit": {[]string{
			envelope + "RCPT TO:<v@x>\r\nDATA\r\n", "250 250 250 354", stuff("x" + limit + limit), "552 552",
			envelope + "BDAT 1048576\r\n" + limit + "BDAT 1 LAST\r\nx", "250 250 250 552",
			envelope + "DATA\r\n", "250 250 354", stuff(limit), "250",
		}, []string{"u@x/<s@y>" + limit}},
	} {
		t.Run(name, func(t *testing.T) {
			if got := converse(t, &memStore{}, c.steps...); !slices.Equal(got, c.stored) {
				t.Errorf("stored %.80q, want %.80q", got, c.stored)
			}
		})
	}
}

func TestOurTroubleDefers(t *testing.T) {
	for err, code := range map[error]string{backend.ErrDiskFull: "452", backend.ErrUnavailable: "451"} {
		converse(t, &memStore{receiveErr: err},
			envelope+"DATA\r\n", "250 250 354", "QUIT\r\n.\r\n", code,
			envelope+"BDAT 6\r\nQUIT\r\nBDAT 0 LAST\r\n", "250 250 250 "+code)
	}
}

func TestHalfAMessageIsNotStored(t *testing.T) {
	store := &memStore{}
	server, addr := serve(t, options(store))
	for text, codes := range map[string]string{"DATA\r\nhalf\r\n.": "354", "BDAT 9 LAST\r\nhalf": "", "BDAT 4\r\nhalf": "250"} {
		d := greet(t, addr)
		d.say(envelope+text, "250 250 "+codes)
		d.conn.(*net.TCPConn).CloseWrite()
		d.expectEnd()
	}
	server.Shutdown(context.Background())
	if len(store.stored) > 0 {
		t.Errorf("stored %q", store.stored)
	}
}

func TestRecipientsAreDeliveredTogether(t *testing.T) {
	var all sync.WaitGroup
	all.Add(2)
	converse(t, &memStore{before: func(context.Context) { all.Done(); all.Wait() }},
		envelope+"RCPT TO:<v@x>\r\nBDAT 0 LAST\r\n", "250 250 250 250 250")
}

func TestLimits(t *testing.T) {
	opts := options(&memStore{})
	opts.MaxConnections = 1
	_, addr := serve(t, opts)
	first := greet(t, addr)
	dial(t, addr).say("", "421")
	first.say(strings.Repeat("?\r\n", maxMisuse), strings.Repeat("500 ", maxMisuse)+"421")

	opts.IdleTimeout = 200 * time.Millisecond
	_, addr = serve(t, opts)
	dial(t, addr).say("", "220 421")
}

func TestShutdownFinishesADelivery(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	server, addr := serve(t, options(&memStore{before: func(context.Context) { close(entered); <-release }}))
	idle, busy := greet(t, addr), greet(t, addr)
	busy.say(envelope+"BDAT 0 LAST\r\n", "")
	<-entered
	go server.Shutdown(context.Background())
	idle.say("", "421")
	close(release)
	busy.say("", "250 250 250 421")
}

func TestStartTLS(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // for its certificate
	donor.Close()
	opts := options(&memStore{})
	opts.TLS = &tls.Config{Certificates: donor.TLS.Certificates}
	_, addr := serve(t, opts)
	d := greet(t, addr)
	d.say("STARTTLS\r\nLHLO injected\r\n", "220")
	d.conn = tls.Client(d.conn, &tls.Config{InsecureSkipVerify: true})
	d.in.Reset(d.conn)
	d.say("MAIL FROM:<s@y>\r\n", "503")
	if offer := d.say("LHLO mx\r\n", "250"); strings.Contains(offer, "STARTTLS") {
		t.Errorf("offered TLS twice: %q", offer)
	}
	d.say(envelope+"BDAT 1 LAST\r\nm", "250 250 250")
}

// FuzzDotReader checks that framing a message and reading it back changes nothing,
// however the bytes are split up, and that no byte after it is taken.
func FuzzDotReader(f *testing.F) {
	for _, m := range awkward {
		f.Add(m[:min(len(m), 100)])
	}
	f.Fuzz(func(t *testing.T, m string) {
		m += crlf
		whole := func(r io.Reader) io.Reader { return r }
		for _, network := range []func(io.Reader) io.Reader{whole, iotest.OneByteReader} {
			for _, store := range []func(io.Reader) io.Reader{whole, iotest.OneByteReader} {
				in := bufio.NewReaderSize(network(strings.NewReader(stuff(m)+"QUIT")), 16)
				got, err := io.ReadAll(store(newDotReader(in)))
				if rest, _ := io.ReadAll(in); err != nil || string(got) != m || string(rest) != "QUIT" {
					t.Fatalf("got %q and then %q (%v)", got, rest, err)
				}
			}
		}
	})
}

// scripted is a client that sends fixed bytes and ignores the replies.
type scripted struct {
	net.Conn
	script io.Reader
}

func (scripted) RemoteAddr() net.Addr             { return nil }
func (s scripted) Read(p []byte) (int, error)     { return s.script.Read(p) }
func (scripted) Write(p []byte) (int, error)      { return len(p), nil }
func (scripted) Close() error                     { return nil }
func (scripted) SetReadDeadline(time.Time) error  { return nil }
func (scripted) SetWriteDeadline(time.Time) error { return nil }

func FuzzSession(f *testing.F) {
	f.Add(envelope + "DATA\r\n..\r\n.\r\nQUIT\r\n")
	f.Add("MAIL FROM:<@a:\"\\b\"@c> SIZE=1 BODY=7BIT\r\nRCPT TO:<u+f@x>\r\nBDAT 1\r\naNOOP\r\nBDAT 0 LAST\r\n")
	f.Fuzz(func(t *testing.T, script string) {
		store := &memStore{}
		newSession(NewServer(options(store)), scripted{script: strings.NewReader("LHLO mx\r\n" + script)}).run()
		if store.held != 0 {
			t.Errorf("%d bodies were not released", store.held)
		}
	})
}
