package lmtp

import (
	"context"
	"fmt"
	"io"
	"testing"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// nullStore reads messages and drops them.
type nullStore struct{ backend.Store }

type nullBody struct{ backend.Body }

func (nullBody) Release() {}

func (nullStore) Deliver(context.Context, backend.Delivery) error { return nil }

func (nullStore) Receive(_ context.Context, r io.Reader) (backend.Body, error) {
	_, err := io.Copy(io.Discard, r)
	return nullBody{}, err
}

// BenchmarkDeliver sends mail of the usual sizes over loopback. With -cpu 1, it gives
// the CPU time of a delivery, the client's included.
func BenchmarkDeliver(b *testing.B) {
	opts := options(nullStore{})
	opts.MaxMessageSize = 1 << 30
	_, addr := serve(b, opts)
	var data, bdat [1000]string
	source := mail.NewSource(1, mail.MeanSize)
	for i := range data {
		m := source.Message(mail.Token(i))
		data[i], bdat[i] = stuff(string(m)), fmt.Sprintf("%sBDAT %d LAST\r\n%s", envelope, len(m), m)
	}
	b.Run("DATA", func(b *testing.B) {
		for i, d := 0, greet(b, addr); b.Loop(); i++ {
			d.say(envelope+"DATA\r\n", "250 250 354")
			d.say(data[i%len(data)], "250")
		}
	})
	b.Run("BDAT", func(b *testing.B) {
		for i, d := 0, greet(b, addr); b.Loop(); i++ {
			d.say(bdat[i%len(bdat)], "250 250 250")
		}
	})
}
