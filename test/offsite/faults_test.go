package offsite_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/backup/offsite"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A flaky target fails, hides or damages some of its calls.
type flaky struct {
	target.Target
	mu   sync.Mutex
	dice *rand.Rand
}

// The faults. Any other throw is none.
const (
	fails = iota
	hides
	damages
	throws = 60
)

var errFlaky = errors.New("input/output error")

func (f *flaky) throw() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.dice.IntN(throws)
}

func (f *flaky) List(ctx context.Context, folder string) ([]target.Object, error) {
	switch f.throw() {
	case fails:
		return nil, errFlaky
	case hides:
		return nil, nil
	}
	return f.Target.List(ctx, folder)
}

func (f *flaky) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	err := f.Target.ReadAt(ctx, name, p, offset)
	switch f.throw() {
	case fails:
		return errFlaky
	case hides:
		return fs.ErrNotExist
	case damages:
		if len(p) > 0 {
			p[len(p)*f.throw()/throws] ^= 1
		}
	}
	return err
}

func (f *flaky) Put(ctx context.Context, name string, data []byte) error {
	switch f.throw() {
	case fails:
		return errFlaky
	case hides: // its success
		return errors.Join(f.Target.Put(ctx, name, data), errFlaky)
	}
	return f.Target.Put(ctx, name, data)
}

func (s *site) client(of *pair.Server) transfer.Client {
	we := trust.OfToken(strings.TrimSpace(s.do(s.A, "config", "token", "--backup")))
	block, _ := pem.Decode([]byte(s.do(s.A, "config", "certificate")))
	they := []trust.PublicKey{trust.KeyOf(must.Get(x509.ParseCertificate(block.Bytes))(s.t))}
	return transfer.Client{Address: of.Admin, Via: trust.NewChannel(trust.Ends{We: func() trust.Identity { return we }, They: func() []trust.PublicKey { return they }})}
}

// The seed fixes the sequence of faults, but not which call meets each.
func TestEachTimeThatStatusVouchedForOutlastsAFlakyTarget(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			outlastFaults(newSite(t, "keep_deleted = \"0s\"\n[peer]\nlease = \"30s\""), seed)
		})
	}
}

// outlastFaults deletes old mail, one message after another, while the target is filled, checked and pruned.
func outlastFaults(s *site, seed uint64) {
	const keep, messages = 3 * time.Second, 24
	t := s.t
	must.Succeed(t, os.Mkdir(s.target, 0o700))
	options := offsite.Options{Target: &flaky{Target: must.Get(target.Open(s.target))(t), dice: rand.New(rand.NewPCG(seed, 0))},
		Servers: [2]transfer.Client{s.client(s.A), s.client(s.B)}, Every: 100 * time.Millisecond, Keep: keep, Log: slog.New(slog.DiscardHandler)}
	ctx, stop := context.WithCancel(t.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer stop()
	work.Go(func() {
		for ctx.Err() == nil {
			_ = offsite.Follow(ctx, options) // its unit would start it again
		}
	})
	for range messages {
		s.deliver(s.A, 0, 1000)
		s.awaitCopy(s.A, s.B)
	}
	var vouched []time.Time
	for range messages {
		s.awaitCopy(s.A, s.B)
		vouched = append(vouched, time.Now().Add(2*time.Millisecond)) // a point's time is rounded up
		if copied, err := offsite.Open(ctx, options.Target, time.Time{}, nil); err == nil {
			_, _ = copied.Check(ctx) // it may report damage that there isn't
		}
		s.awaitCopy(s.A)
		s.imap(s.A, 0, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
	}
	stop()
	work.Wait()
	kept := time.Now().Add(-keep)
	s.awaitLink()
	for i, at := range vouched {
		if at.After(kept) {
			out := s.read(s.A, "restore", "account", "--dry-run", "--at", at.Format(time.RFC3339Nano), s.target, pair.User(0))
			says(t, out, fmt.Sprintf("INBOX: %d message", messages-i))
		}
	}
}
