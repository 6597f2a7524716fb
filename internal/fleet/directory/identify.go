package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A copy follows only the directory that it came from. An etcd that was wiped, or put back with
// no jump in its revision, would otherwise make accounts vanish, and give the copy a mixture of two histories.

// ErrEmpty is for a caller that has found no pair, and must not take that for a fleet that is well.
var ErrEmpty = errors.New("the directory has no pair: add one with `twinbox pair add`, or restore etcd")

var (
	errForked = fmt.Errorf("%w: it has gone back in time with no --bump-revision, or too small a one; "+
		"save a snapshot of it, and restore that as docs/fleet.md says", errRefused)
	errDiffers = errors.New("the directory's past is not the copy's")
)

// identify returns the directory's id and revision, unless those rule it out.
func (m *mirror) identify(ctx context.Context) (string, int64, error) {
	m.mu.RLock()
	id, revision := m.id, m.revision
	m.mu.RUnlock()
	if m.elder != nil {
		m.elder.mu.RLock()
		id, revision = cmp.Or(m.elder.id, id), max(m.elder.revision, revision)
		m.elder.mu.RUnlock()
	}
	if err := checkGuarded(ctx, m.client); err != nil {
		return "", 0, err
	}
	r, err := m.client.get(ofAnyCluster(ctx), idKey)
	for range m.client.members.options.Endpoints[1:] { // the next may be the right one
		if err == nil && (len(r.Kvs) == 0 || id != "" && id != string(r.Kvs[0].Value)) {
			r, err = m.client.get(ofAnyCluster(ctx), idKey)
		}
	}
	switch {
	case err != nil:
		return "", 0, err
	case len(r.Kvs) == 0:
		return "", 0, fmt.Errorf("%w: it is empty; add a pair with `twinbox pair add`, or restore etcd", errRefused)
	case id != "" && id != string(r.Kvs[0].Value):
		return "", 0, fmt.Errorf("%w: it is not the directory that the copy came from; if that is meant, stop, delete the copy and start again", errRefused)
	case r.Header.Revision < revision:
		m.noteFork(m.strict)
		return "", 0, fmt.Errorf("%w: it is older than the copy; see docs/fleet.md on restoring etcd", errRefused)
	case m.elder != nil && m.elder.hasSeenFork():
		return "", 0, errRefused
	}
	if m.runs { // or nothing would identify it anew
		m.client.members.cluster.id.Store(r.Header.ClusterId)
	}
	return string(r.Kvs[0].Value), r.Header.Revision, nil
}

// checkPast returns nil if the directory had just what the copy has, at the copy's revision. Only then do its later changes fit.
// After errCompacted the copy must be loaded afresh.
func (m *mirror) checkPast(ctx context.Context) error {
	if same, err := m.endsAlike(ctx); errors.Is(err, rpctypes.ErrCompacted) {
		return errCompacted
	} else if same || err != nil {
		return err
	}
	m.recent = recent{}
	same := 0
	_, err := m.client.scanAt(ctx, m.prefix, m.revision, func(name string, value []byte, revision int64) error {
		if ours, found := m.entries[name]; !found || ours != string(value) {
			return errDiffers
		}
		m.date(name, revision)
		same++
		return nil
	})
	differs := errors.Is(err, errDiffers) || err == nil && same != len(m.entries)
	switch {
	case differs && m.strict:
		m.noteFork(true)
		return errForked
	case differs, errors.Is(err, rpctypes.ErrCompacted):
		return errCompacted
	case err == nil:
		m.noteFork(false)
	}
	return err
}

func (m *mirror) hasSeenFork() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.forked
}

func (m *mirror) noteFork(forked bool) {
	if m.hasSeenFork() != forked {
		m.change(func() { m.forked = forked })
		m.markUnsaved()
	}
}
