package directory

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
)

// Mail bounces only if place says so, for servers and routers alike. See journal/what-the-directory-knows.md.

// finding is what the directory has under a name.
type finding struct {
	place         // it has no pair unless an account has the name now
	written int64 // the revision of that place, or 0 if there never was one
	alias   bool
}

func (f finding) inUse() bool { return f.pair != "" || f.alias }

func looksFor(name string) []etcd.Op {
	return []etcd.Op{etcd.OpGet(placeKey + name), etcd.OpGet(aliasPath(name))}
}

// readFinding takes the answers to looksFor.
func readFinding(answers []*etcdserverpb.ResponseOp) (f finding) {
	for _, kv := range answers[0].GetResponseRange().Kvs {
		f.place, f.written = readPlace(string(kv.Value)), kv.ModRevision
	}
	if f.removed {
		f.place = place{removed: true}
	}
	f.alias = len(answers[1].GetResponseRange().Kvs) > 0
	return f
}

// place asks the directory itself where an account is, since a copy can't know that a name
// does not exist. The place has no pair if it certainly doesn't. An alias gives errAlias.
func (m *mirror) place(name string) (place, int64, error) {
	f, now, err := m.ask(name)
	switch {
	case err != nil, f.pair != "":
	case f.alias:
		err = errAlias
	case m.mayLack(name, f, now):
		err = errAway
	}
	return f.place, f.written, err
}

// mayLack reports whether somebody may have a name that the directory didn't have at revision now, or this process can't tell.
func (m *mirror) mayLack(name string, f finding, now int64) bool {
	db, k := m.client.database, m.client.keyring.Load()
	b, err := k.bulletinSoon()
	switch {
	case err != nil, len(b.joining) > 0:
		return true
	case m.hasVanished(name, f, b), len(k.mayKnowMore(b, now-restoreJump)) > 0:
		return true
	}
	if troubles := m.client.listingTroubles(b); len(troubles) > 0 {
		m.deferrals.Do(func() { m.log.Warn(troubles[0].What) }) // a router has no status
		return true
	}
	return db != nil && !db.Denies(name)
}

// ask returns the directory's own word, and its revision.
func (m *mirror) ask(name string) (_ finding, now int64, err error) {
	m.mu.RLock()
	id, following := m.id, m.following
	m.mu.RUnlock()
	if !following {
		return finding{}, 0, errAway
	}
	select {
	case m.asking <- struct{}{}:
		defer func() { <-m.asking }()
	default:
		return finding{}, 0, errAway
	}
	ctx, cancel := context.WithTimeout(context.Background(), askPatience)
	defer cancel()
	r, err := m.client.txn(ctx, []etcd.Cmp{etcd.Compare(etcd.Value(idKey), "=", id)}, looksFor(name))
	if deadline, _ := ctx.Deadline(); err != nil && !time.Now().Before(deadline) {
		return finding{}, 0, errSilent
	} else if err != nil || !r.Succeeded {
		return finding{}, 0, errAway
	}
	return readFinding(r.Responses), r.Header.Revision, nil
}
