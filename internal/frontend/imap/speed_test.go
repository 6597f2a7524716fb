package imap_test

import (
	"bytes"

	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// BenchmarkLargeFolder reads a folder of the lab's mail, on the disk of the temporary folder.
// The first command finds no body in the page cache.
func BenchmarkLargeFolder(b *testing.B) {
	const messages, senders = 25_600, 64
	one, other := nodetest.Pair(b, func(o *node.Options) {
		dir := b.TempDir()
		o.FS, o.Data, o.Witness = vfs.Default, filepath.Join(dir, "data"), filepath.Join(dir, "witness")
	})
	s := serve(b, testLimits(), one, other).sides[0]
	source := mail.NewSource(1, 32<<10)
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for n := sender; n < messages; n += senders {
				s.deliver(b, string(source.Message(mail.Token(n))))
			}
		})
	}
	sending.Wait()
	c := s.login(b)
	c.do("EXAMINE INBOX", "OK")
	const field = "(UID FLAGS INTERNALDATE RFC822.SIZE BODY.PEEK[HEADER.FIELDS (MESSAGE-ID)])"
	for _, bench := range []struct{ name, command string }{
		{"cold", "FETCH 1:* " + field},
		{"field", "FETCH 1:* " + field},
		{"envelope", "FETCH 1:* ENVELOPE"},
		{"structure", "FETCH 1:* BODYSTRUCTURE"},
		{"whole", "FETCH 1:* BODY[]"},
		{"flags", "FETCH 1:* FLAGS"},
		{"subject", "SEARCH SUBJECT nowhere"},
		{"text", "SEARCH TEXT nowhere"},
		{"one", "FETCH 1 " + field},
		{"ten", "FETCH 1:10 " + field},
		{"hundred", "FETCH 1:100 " + field},
	} {
		b.Run(bench.name, func(b *testing.B) {
			for b.Loop() {
				c.send("t " + bench.command)
				c.SetReadDeadline(time.Now().Add(patience))
				for line := []byte{}; !bytes.HasPrefix(line, []byte("t OK")); {
					var err error
					if line, err = c.in.ReadSlice('\n'); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
