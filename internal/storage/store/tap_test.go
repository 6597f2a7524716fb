package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/snapshot"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A mirror follows a store.
type mirror struct {
	store.Assembly
	cursor snapshot.Cursor
	bases  int
}

func (m *mirror) catchUp(t *testing.T, s *store.Store) {
	var parts []snapshot.Part
	must.Eventually(t, func() (err error) {
		parts, m.cursor, err = s.Parts().Changes(m.cursor)
		return err
	})
	if parts == nil {
		fresh := must.Get(store.Assemble(vfs.NewMem(), "/", meta.AllKeys))(t)
		t.Cleanup(func() { must.Succeed(t, fresh.Close()) })
		m.Assembly, m.bases = fresh, m.bases+1
		must.Succeed(t, s.Parts().Base(t.Context(), func(p snapshot.Part, _ meta.Span) error { return m.AddBase(p) }))
	}
	for _, p := range parts {
		must.Succeed(t, m.AddChanges(p))
	}
	must.Succeed(t, m.Finish(s.Label())) // which checks the chain of syncs
}

func (m *mirror) expectSame(t *testing.T, s *store.Store) {
	t.Helper()
	var keys [2]map[string]string
	for i, db := range []*meta.DB{s.DB(), m.DB()} {
		keys[i] = map[string]string{}
		it := must.Get(db.NewIter(meta.Span{To: []byte("c")}))(t) // later keys change with each sync
		for it.First(); it.Valid(); it.Next() {
			if it.Key()[0] != 'G' { // suspects are one disk's own
				keys[i][string(it.Key())] = string(it.Value())
			}
		}
		must.Succeed(t, it.Close())
	}
	if len(keys[0]) == 0 || !maps.Equal(keys[0], keys[1]) {
		t.Errorf("the store has %d keys, and its copy %d that are not the same", len(keys[0]), len(keys[1]))
	}
}

// scribble makes commits of all kinds and sizes, across several logs.
func scribble(s *store.Store, name string) (err error) {
	r, a := rand.New(rand.NewPCG(1, uint64(len(name)))), s.Account(name)
	for i := 0; i < 3000 && err == nil; i++ {
		key, id := fmt.Append(nil, r.IntN(200)), mailbox.ContentID{byte(r.IntN(50))}
		switch n := r.IntN(100); {
		case n == 0:
			a.DeleteRange(key, append(bytes.Clone(key), 0xff))
		case n < 20:
			a.Delete(key)
			a.Unlink(id, mailbox.ID{})
		default:
			a.Set(key, bytes.Repeat(fmt.Append(nil, i), 1<<r.IntN(15)))
			a.Link(id, mailbox.ID{})
		}
		_, err = a.Commit()
		if i%700 == 0 {
			err = errors.Join(err, s.DB().Flush())
		}
	}
	return err
}

func TestACopyThatBeginsAmidCommitsEndsWithTheSameKeys(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	var writers sync.WaitGroup
	var failures [2]error
	for i, name := range []string{"ann", "bert"} {
		writers.Go(func() { failures[i] = scribble(s, name) })
	}
	var eager, slow mirror
	slow.catchUp(t, s)
	for range 20 {
		eager.catchUp(t, s)
	}
	writers.Wait()
	must.Succeed(t, errors.Join(failures[:]...))
	for _, m := range []*mirror{&eager, &slow} {
		m.catchUp(t, s)
		m.expectSame(t, s)
		if m.bases != 1 {
			t.Errorf("a follower has needed %d bases", m.bases)
		}
	}
}

func TestACommitThatBypassesTheLogIsNotMissed(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	commitOld(t, s)
	var m mirror
	m.catchUp(t, s)
	commitBulk(t, s)
	m.catchUp(t, s)
	m.expectSame(t, s)
}

func TestOneAccountIsAssembledWhereverItLies(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	commitOld(t, s)
	commitBulk(t, s)
	for name, want := range map[string]string{"zoe": "last", "bystander": "old", "nobody": ""} {
		a := must.Get(store.AssembleAccount(name, func(a store.Assembly, _ meta.Span) error {
			return s.Parts().Base(t.Context(), func(p snapshot.Part, _ meta.Span) error { return a.AddBase(p) })
		}))(t)
		own, other := a.Account(name).Get([]byte("h")), a.Account("ann").Get([]byte("h"))
		if string(own) != want || other != nil {
			t.Errorf("%s has the head %q, and another account %q", name, own, other)
		}
		must.Succeed(t, a.Close())
	}
}
