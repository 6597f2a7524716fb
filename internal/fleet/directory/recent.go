package directory

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
)

// Every server has a copy of what all pairs publish. To compare each of those whole after an outage costs the square of
// the fleet's size, so they are compared by their ends. See journal/a-crowd-at-the-directory.md.

// lastWrites is how many keys stand for a copy.
const lastWrites = 16

// recent is what a copy knows of the history that it has followed. It is not stored, so a start compares everything.
type recent struct {
	reign   reign            // of the watch's last word, or zero
	written map[string]int64 // each key's revision, unless the copy is strict
}

// reign changes with every election, and so whenever all of etcd is restarted. A restore begins its count again.
type reign struct{ cluster, term uint64 }

func reignOf(h *etcdserverpb.ResponseHeader) reign { return reign{h.GetClusterId(), h.GetRaftTerm()} }

// date notes when a name was written.
func (m *mirror) date(name string, revision int64) {
	if m.dated(name, revision); m.strict {
		return
	}
	if m.recent.written == nil {
		m.recent.written = map[string]int64{}
	}
	m.recent.written[name] = revision
}

// endsAlike reports whether the directory has had no election since the copy heard from it, and had at the copy's
// revision as many keys and the same last writes. A strict copy has passwords or places, and never relies on that.
func (m *mirror) endsAlike(ctx context.Context) (bool, error) {
	written := m.recent.written
	if m.strict || m.recent.reign == (reign{}) || len(written) <= lastWrites {
		return false, nil
	}
	last := slices.SortedFunc(maps.Keys(written), func(x, y string) int { return cmp.Compare(written[y], written[x]) })[:lastWrites]
	then := etcd.WithRev(m.revision)
	ops := []etcd.Op{etcd.OpGet(m.prefix, then, etcd.WithPrefix(), etcd.WithKeysOnly(), etcd.WithMinModRev(written[last[lastWrites-1]]))}
	for _, name := range last {
		ops = append(ops, etcd.OpGet(m.prefix+name, then))
	}
	r, err := m.client.txn(ctx, nil, ops)
	if err != nil {
		return false, err
	}
	latest := r.Responses[0].GetResponseRange()
	same := reignOf(r.Header) == m.recent.reign && latest.Count == int64(len(m.entries))
	for _, kv := range latest.Kvs {
		same = same && written[string(kv.Key[len(m.prefix):])] == kv.ModRevision
	}
	for i, name := range last {
		kvs := r.Responses[1+i].GetResponseRange().Kvs
		same = same && len(kvs) == 1 && kvs[0].ModRevision == written[name] && string(kvs[0].Value) == m.entries[name]
	}
	return same, nil
}
