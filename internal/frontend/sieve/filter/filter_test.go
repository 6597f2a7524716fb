package filter

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
)

type sized struct {
	backend.Body
	size int
}

func (s sized) Size() int64 { return int64(s.size) }

func BenchmarkTypicalScript(b *testing.B) {
	f := must.Value(New(Options{Log: slog.New(slog.DiscardHandler)}))
	text := mail.NewSource(1, 32<<10).Message(1)
	c := backend.Case{
		Delivery: backend.Delivery{Sender: mail.Sender, Recipient: "u0@example.test", Body: sized{size: len(text)}},
		Script:   mailbox.Note{Exists: true, Text: string(must.Value(os.ReadFile("testdata/typical.sieve")))},
		Mail:     bytes.NewReader(text),
	}
	for b.Loop() {
		if want, err := f.Run(b.Context(), c); err != nil || len(want.Copies) != 1 {
			b.Fatal(want, err)
		}
	}
}

type noMemos struct{ backend.Lookups }

func (noMemos) Remembers(string) bool { return false }

// Bug CY8.
func TestMailThatComesBackIsKeptUnderAnyAddressOfItsAccount(t *testing.T) {
	f := must.Value(New(Options{Log: slog.New(slog.DiscardHandler), Site: sieve.Site{Relay: true, MaxRedirects: 1}, Keys: func() []string { return []string{"key"} }}))
	redirects := func(account, recipient, text string) []mailbox.Post {
		return must.Get(f.Run(t.Context(), backend.Case{
			Delivery: backend.Delivery{Account: account, Sender: mail.Sender, Recipient: recipient, Body: sized{size: len(text)}},
			Script:   mailbox.Note{Exists: true, Text: `redirect "far@example.org";`},
			Mail:     strings.NewReader(text),
			Lookups:  noMemos{},
		}))(t).Redirects
	}
	const ann, bob, letter = "ann@example.test", "bob@example.test", "Subject: one\r\n\r\n"
	back := redirects(ann, "sales@example.test", letter)[0].Text + letter
	if len(redirects(ann, ann, back)) != 0 {
		t.Error("the account forwarded it again")
	}
	if len(redirects(bob, bob, back)) != 1 {
		t.Error("another account did not forward it")
	}
}
