package offsite

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// inMemory is a target that is never claimed.
type inMemory struct {
	target.Target
	objects sync.Map // of storedObject, by name
}

type storedObject struct {
	target.Object
	data []byte
}

func (*inMemory) String() string                      { return "memory" }
func (*inMemory) Renew(context.Context, string) error { return nil }

func (m *inMemory) List(_ context.Context, folder string) (all []target.Object, _ error) {
	for name, o := range m.objects.Range {
		if path.Dir(name.(string)) == folder {
			all = append(all, o.(storedObject).Object)
		}
	}
	return all, nil
}

func (m *inMemory) ReadAt(_ context.Context, name string, p []byte, offset int64) error {
	o, found := m.objects.Load(name)
	if !found {
		return fs.ErrNotExist
	}
	_, err := io.ReadFull(bytes.NewReader(o.(storedObject).data[offset:]), p)
	return err
}

func (m *inMemory) Put(_ context.Context, name string, data []byte) error {
	m.objects.Store(name, storedObject{target.Object{Name: name, Size: int64(len(data)), Written: time.Now()}, bytes.Clone(data)})
	return nil
}

func (m *inMemory) Remove(_ context.Context, name string) error {
	m.objects.Delete(name)
	return nil
}

const user = "ann"

// A site is a pair with one account, and a follower that takes only the steps that it is told to.
type site struct {
	t          *testing.T
	nodes      [2]*node.Node
	options    Options
	identities backup.Identities
	follower   *follower
	inbox      []string     // the texts
	reserves   atomic.Int32 // the calls of that verb that have ended
}

func newSite(t *testing.T, to target.Target) *site {
	quiet := slog.New(slog.DiscardHandler)
	s := &site{t: t, options: Options{Target: to, Every: time.Millisecond, Keep: time.Hour, Log: quiet}}
	s.nodes[0], s.nodes[1] = nodetest.Pair(t, func(o *node.Options) { o.KeepDeleted, o.Log = 0, quiet })
	accounts := filepath.Join(t.TempDir(), mainFile)
	must.Succeed(t, os.WriteFile(accounts, []byte(user), 0o600))
	for side, n := range s.nodes {
		calls := Handler(n, func() AccountPaths { return AccountPaths{mainFile: accounts} }, func() int { return 0 })
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.ServeHTTP(w, r); r.URL.Path == Calls+askReserve {
				s.reserves.Add(1)
			}
		}))
		t.Cleanup(server.Close)
		s.options.Servers[side].Address = server.Listener.Addr().String()
	}
	return s
}

func (s *site) start() error {
	s.follower = newFollower(s.options)
	return s.follower.load(s.t.Context())
}

func (s *site) takeRound(side int) error {
	return s.follower.takeRound(s.t.Context(), s.options.Servers[side], s.options.Servers[1-side])
}

func (s *site) deliver(size int) {
	text := "Subject: s\r\n\r\n" + hex.EncodeToString(bodytest.Noise(size)) + "\r\n"
	must.Succeed(s.t, rig.Deliver(s.t.Context(), s.nodes[0], user, text))
	s.inbox = append(s.inbox, text)
	s.settle()
}

func (s *site) deleteOldest() {
	status, shown, err := rig.Inbox(s.t.Context(), s.nodes[0], user)
	must.Succeed(s.t, err)
	h := s.nodes[0].Open(user)
	defer h.Close()
	must.Get(h.Store(s.t.Context(), status.Ref, []mailbox.UID{shown[0].UID}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Deleted}}))(s.t)
	must.Succeed(s.t, h.Expunge(s.t.Context(), status.Ref, nil))
	s.inbox = s.inbox[1:]
	s.settle()
}

func (s *site) settle() {
	for _, n := range s.nodes {
		must.Await(s.t, "both sides to have the change", func() bool {
			_, shown, err := rig.Inbox(s.t.Context(), n, user)
			return err == nil && len(shown) == len(s.inbox)
		})
	}
}

// restore returns the texts that a side's copy gives for a time, with "" for each that it lacks.
func (s *site) restore(from target.Target, side int, at time.Time) (texts []string, _ error) {
	ctx := s.t.Context()
	c, err := Open(ctx, from, at, s.identities)
	if err != nil {
		return nil, err
	} else if len(c.points[side]) == 0 {
		return nil, errors.New("the side has no point")
	}
	m, records, err := c.readAccount(ctx, c.points[side].last(), user)
	if err != nil {
		return nil, err
	}
	defer records.Close()
	if files, err := m.readAccounts(ctx); string(files[mainFile]) != user {
		return nil, fmt.Errorf("the account files are %q: %v", files, err)
	}
	var ids []mailbox.ContentID
	for _, f := range merge.ReadBackup(records.Account(user)).Parcel.Folders {
		for _, e := range f.Entries {
			ids = append(ids, e.Content)
		}
	}
	bodies := must.Get(newShelf(m))(s.t)
	defer bodies.file.Close()
	err = bodies.Fetch(ctx, ids)
	for _, id := range ids {
		var text []byte
		if r, err := bodies.Read(id); err == nil {
			text = must.Get(io.ReadAll(io.NewSectionReader(r, 0, 1<<30)))(s.t)
			r.Close()
		}
		texts = append(texts, string(text))
	}
	return texts, err
}
