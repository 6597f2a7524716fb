// Package maillog records who has done what to whose mail: in the log, in metrics, and in a list
// of the sessions that are open. It never waits for the log, and a nil *Log records nothing.
package maillog

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Options configures a Log. All but Tell and Intend must be set.
type Options struct {
	Handler slog.Handler // it must not wait
	Store   backend.Store
	// Exists reports whether a name is an account's. Any other is left out, as it is often a password typed in the wrong field.
	Exists func(name string) bool
	Domain auth.DefaultDomain
	// Dropped counts the lines that Handler's output has lost.
	Dropped func() int64
	// Warn is for the log's own troubles.
	Warn *slog.Logger
	// Tell hears of each session's changes, before its client does.
	Tell func(auth.Account, []mailbox.Deed)
	// Intend is a namespace.Intend: it hears of some before they are made.
	Intend func(auth.Account, []mailbox.Deed) func(bool)
}

// Log is safe for concurrent use.
type Log struct {
	opts Options
	metrics

	changes  chan change
	lastPart atomic.Pointer[time.Time] // when a change of many messages last came
	pending  atomic.Int64              // the deeds in changes

	mu       sync.Mutex
	sessions map[*Session]struct{}
}

// New returns a log. Run makes it write changes.
func New(o Options) *Log {
	return &Log{opts: o, metrics: newMetrics(o.Dropped), changes: make(chan change, maxChanges), sessions: map[*Session]struct{}{}}
}

func (l *Log) enabled() bool {
	return l != nil && l.opts.Handler.Enabled(context.Background(), slog.LevelInfo)
}

// Client is who is at the other end of a connection.
type Client struct {
	Service string `json:"service"`
	Address string `json:"client"`
	Session string `json:"session"`
}

// NewClient gives a connection its session's name. Behind a proxy, call it once the address has been read.
func NewClient(service string, remote net.Addr) Client {
	c := Client{Service: service, Address: "local", Session: strings.ToLower(rand.Text()[:12])}
	if tcp, ok := remote.(*net.TCPAddr); ok {
		c.Address = tcp.AddrPort().Addr().Unmap().WithZone("").String()
	}
	return c
}

// write puts the client first, so that nothing which a stranger can choose comes before its address. It leaves out empty texts.
func (l *Log) write(at time.Time, event string, c Client, details ...slog.Attr) {
	if !l.enabled() {
		return
	}
	r := slog.NewRecord(at, slog.LevelInfo, event, 0)
	all := append(make([]slog.Attr, 0, 12), slog.String("service", c.Service), slog.String("client", c.Address), slog.String("session", c.Session))
	for _, a := range details {
		if a.Value.Kind() != slog.KindString || a.Value.String() != "" {
			all = append(all, a)
		}
	}
	r.AddAttrs(all...)
	_ = l.opts.Handler.Handle(context.Background(), r) // its output counts what it loses
}

// Delivery is what has become of a message for one recipient.
type Delivery struct {
	Account, Sender string
	MessageID       string
	Content         mailbox.ContentID // zero if it was refused before it had come in full
	Size            int64
	Deeds           []mailbox.Deed
	Refusal         string // the reply, unless that was 250
}

// Delivered writes a line for a recipient.
func (l *Log) Delivered(c Client, d Delivery) {
	if !l.enabled() {
		return
	}
	event, name := "delivered", ""
	if d.Refusal != "" {
		event = "not delivered"
	}
	if d.Content != (mailbox.ContentID{}) {
		name = d.Content.Name()
	}
	var folders []string
	for _, deed := range d.Deeds {
		if deed.Verb == mailbox.Added && deed.To.Name != "" {
			folders = append(folders, deed.To.Name)
		}
	}
	l.write(time.Now(), event, c, slog.String("account", clip(d.Account)), slog.String("folder", strings.Join(folders, ", ")),
		slog.String("id", name), slog.String("message_id", d.MessageID), slog.String("from", clip(cmp.Or(d.Sender, "<>"))),
		slog.Int64("size", d.Size), slog.String("reply", d.Refusal))
}

// maxText bounds what a stranger can put in a field.
const maxText = 256

func clip(text string) string { return text[:min(len(text), maxText)] }
