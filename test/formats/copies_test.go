package formats_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/migrate"
	"twinbox.dev/twinbox/internal/support/client"
)

// firstWithCopies is the first format that has seeds and streams. test/faults has earlier backups made by their releases.
const firstWithCopies = 7

func backupOf(p *pair.Pair) string { return filepath.Join(filepath.Dir(p.A.Dir), "backups") }

func seedOf(p *pair.Pair) string { return filepath.Join(p.B.Data, "seed") }

func eachCopy(t *testing.T, kind string, test func(t *testing.T, p *pair.Pair, want map[string]account)) {
	t.Parallel()
	for format := firstWithCopies; format < migrate.Format; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			p, want := unpackInPair(t, fixture(kind, format), "")
			test(t, p, want)
		})
	}
}

func TestAStoredBackupIsRestoredWhole(t *testing.T) {
	eachCopy(t, "backup", func(t *testing.T, p *pair.Pair, want map[string]account) {
		command(t, p.A, "backup", "--check", backupOf(p))
		restore(t, p, backupOf(p), want)
	})
}

func TestAStoredSeedIsRestoredWhole(t *testing.T) {
	eachCopy(t, "seed", func(t *testing.T, p *pair.Pair, want map[string]account) { restore(t, p, seedOf(p), want) })
}

func restore(t *testing.T, p *pair.Pair, from string, want map[string]account) {
	command(t, p.A, "restore", "server", from)
	must.Succeed(t, p.B.Wipe())
	pairtest.Link(t, p)
	awaitSuccess(t, p.A, "loss", "acknowledge", "--yes") // that later mail may be missing
	awaitOnBoth(t, p, want)
}

func TestAStoredStreamIsReadWhole(t *testing.T) {
	eachCopy(t, "stream", func(t *testing.T, p *pair.Pair, want map[string]account) {
		pairtest.Link(t, p)
		awaitOnBoth(t, p, want)
	})
}

// withoutUIDs leaves out what a restore or a lost disk gives up.
func withoutUIDs(a account) account {
	for name, f := range a.Folders {
		for i := range f.Mail {
			f.Mail[i].UID, f.Mail[i].Seq = 0, 0
		}
		slices.SortFunc(f.Mail, func(x, y client.Message) int { return bytes.Compare(x.Body, y.Body) })
		a.Folders[name] = folder{Mail: f.Mail}
	}
	return a
}

func awaitSuccess(t *testing.T, s *pair.Server, args ...string) {
	must.Eventually(t, func() error {
		if out, err := s.Command(t.Context(), args...); err != nil {
			return fmt.Errorf("twinbox %s: %w: %s", args[0], err, out)
		}
		return nil
	})
}

func awaitOnBoth(t *testing.T, p *pair.Pair, want map[string]account) {
	awaitSuccess(t, p.A, "verify")
	for _, s := range p.Servers() {
		for _, user := range users {
			if got := withoutUIDs(look(t, s, user)); !reflect.DeepEqual(got, withoutUIDs(want[user])) {
				t.Errorf("side %s shows %s as\n%+v, and it was\n%+v", s.Side, user, got, want[user])
			}
		}
	}
}
