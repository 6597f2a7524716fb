package fleet

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

func (f *Fleet) snapshotDir() string { return f.member.Dir + ".snapshot" }

// SnapshotDirectory keeps the directory as it is now for RestoreDirectory. It restarts that.
func (f *Fleet) SnapshotDirectory() error {
	f.StopDirectory()
	return errors.Join(os.CopyFS(f.snapshotDir(), os.DirFS(f.member.Dir)), f.StartDirectory())
}

// RestoreDirectory uses the snapshot up. It does to etcd's database what `etcdutl snapshot restore --bump-revision 1000000000 --mark-compacted` does.
func (f *Fleet) RestoreDirectory() error {
	revision := f.directory.Revision() + 1_000_000_000
	f.StopDirectory()
	if err := errors.Join(os.RemoveAll(f.member.Dir), os.Rename(f.snapshotDir(), f.member.Dir)); err != nil {
		return err
	}
	return errors.Join(BumpRevision(f.member.Dir, revision), f.StartDirectory())
}

// BumpRevision raises the revision in the data folder of a member that is stopped, and marks all before it as compacted.
func BumpRevision(dir string, revision int64) error {
	db := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(dir, "member", "snap", "db"))
	tx := db.BatchTx()
	tx.LockOutsideApply()
	tx.UnsafePut(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), nil)
	mvcc.UnsafeSetScheduledCompact(tx, revision)
	tx.Unlock()
	return db.Close()
}
