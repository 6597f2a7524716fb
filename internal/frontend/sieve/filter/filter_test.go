package filter

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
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
