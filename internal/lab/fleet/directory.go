package fleet

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
)

// A Directory is one member of etcd, in this process.
type Directory struct {
	Member embedded.Options
	server *embedded.Server // nil while it is stopped
}

// StartDirectory undoes StopDirectory.
func (d *Directory) StartDirectory() (err error) {
	d.server, err = embedded.Restart(d.Member)
	return err
}

// StopDirectory takes the directory away.
func (d *Directory) StopDirectory() {
	if d.server != nil {
		d.server.Close()
		d.server = nil
	}
}

func (d *Directory) snapshotDir() string { return d.Member.Dir + ".snapshot" }

// SnapshotDirectory keeps the directory as it is now for RestoreDirectory. It restarts that.
func (d *Directory) SnapshotDirectory() error {
	d.StopDirectory()
	return errors.Join(os.CopyFS(d.snapshotDir(), os.DirFS(d.Member.Dir)), d.StartDirectory())
}

// RestoreDirectory uses the snapshot up. It does to etcd's database what `etcdutl snapshot restore --bump-revision 1000000000 --mark-compacted` does.
func (d *Directory) RestoreDirectory() error {
	revision := d.server.Revision() + 1_000_000_000
	d.StopDirectory()
	if err := errors.Join(os.RemoveAll(d.Member.Dir), os.Rename(d.snapshotDir(), d.Member.Dir)); err != nil {
		return err
	}
	return errors.Join(BumpRevision(d.Member.Dir, revision), d.StartDirectory())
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
