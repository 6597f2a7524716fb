package lmtp

import (
	"bufio"
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// users knows every name but "nobody", and is unsure about "unsure".
type users struct{}

func (users) Find(name string) (auth.Record, error) {
	switch {
	case strings.HasPrefix(name, "nobody"):
		return auth.Record{}, auth.ErrUnknown
	case strings.HasPrefix(name, "unsure"):
		return auth.Record{}, io.ErrUnexpectedEOF
	}
	return auth.Record{Account: auth.Account{Name: name}}, nil
}

// memStore records deliveries. It fails those to "full@x" and "broken@x".
type memStore struct {
	backend.Store
	receiveErr error
	before     func(context.Context) // runs in each Deliver

	mu     sync.Mutex
	stored []string // "account/detail<sender>bytes"
	held   int
}

type memBody struct {
	backend.Body
	store *memStore
	bytes []byte
}

func (b memBody) Content() mailbox.ContentID { return sha256.Sum256(b.bytes) }
func (b memBody) Size() int64                { return int64(len(b.bytes)) }

func (b memBody) Release() {
	b.store.mu.Lock()
	defer b.store.mu.Unlock()
	b.store.held--
}

func (m *memStore) Receive(_ context.Context, r io.Reader) (backend.Body, error) {
	if m.receiveErr != nil {
		return nil, m.receiveErr
	}
	bytes, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held++
	return memBody{store: m, bytes: bytes}, nil
}

func (m *memStore) Deliver(ctx context.Context, d backend.Delivery) error {
	if m.before != nil {
		m.before(ctx)
	}
	switch d.Account {
	case "full@x":
		return mailbox.ErrOverQuota
	case "broken@x":
		return io.ErrShortWrite
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	sent, added := strings.CutPrefix(string(d.Body.(memBody).bytes), "Return-Path: <"+quoteAddress(d.Sender)+">\r\n")
	if !added {
		sent = "(no Return-Path)" + sent
	}
	m.stored = append(m.stored, d.Account+"/"+d.Detail+"<"+d.Sender+">"+sent)
	return nil
}

func options(store backend.Store) Options {
	return Options{
		Store: store, Recipients: auth.New(users{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
		MaxConnections: 100, MaxRecipients: 5, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute,
	}
}

func serve(t testing.TB, opts Options) (*Server, string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(opts)
	done := make(chan error)
	go func() { done <- s.Serve(l) }()
	t.Cleanup(func() {
		s.Shutdown(context.Background())
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return s, l.Addr().String()
}

// dialogue is a client that sends bytes and expects reply codes.
type dialogue struct {
	t    testing.TB
	conn net.Conn
	in   *bufio.Reader
}

func dial(t testing.TB, addr string) *dialogue {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return &dialogue{t, conn, bufio.NewReader(conn)}
}

func greet(t testing.TB, addr string) *dialogue {
	d := dial(t, addr)
	d.say("LHLO mx\r\n", "220 250")
	return d
}

// say returns all that it read.
func (d *dialogue) say(text, codes string) (replies string) {
	d.t.Helper()
	if _, err := io.WriteString(d.conn, text); err != nil {
		d.t.Fatal(err)
	}
	for code := range strings.FieldsSeq(codes) {
		for more := true; more; {
			line, err := d.in.ReadString('\n')
			replies += line
			if err != nil || !strings.HasPrefix(line, code) {
				d.t.Fatalf("sent %.200q, wanted %s, got %q (%v)", text, codes, replies, err)
			}
			more = line[3] == '-'
		}
	}
	return replies
}

func (d *dialogue) expectEnd() {
	d.t.Helper()
	if rest, err := io.ReadAll(d.in); len(rest) > 0 || err != nil {
		d.t.Fatalf("wanted the end, got %q (%v)", rest, err)
	}
}

// stuff frames a message for DATA.
func stuff(message string) string {
	return strings.ReplaceAll(crlf+message, "\r\n.", "\r\n..")[2:] + ".\r\n"
}
