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
	db := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(f.member.Dir, "member", "snap", "db"))
	tx := db.BatchTx()
	tx.LockOutsideApply()
	tx.UnsafePut(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), nil)
	mvcc.UnsafeSetScheduledCompact(tx, revision)
	tx.Unlock()
	return errors.Join(db.Close(), f.StartDirectory())
}
