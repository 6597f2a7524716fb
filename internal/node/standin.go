package node

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// witnessPatience is all that a stand-in can add to a start.
const witnessPatience = time.Second

// StandIns are where a side lodges what it answers without its peer.
type StandIns struct {
	Machines     []lodging.Place // sealed
	Last         lodging.Place   // see lodging.Places
	FolderBudget int64           // for the folder beside the witness; with 0 there is none
}

// StandInDir returns that folder.
func StandInDir(witness string) string { return witness + ".stand-in" }

// openStandIns comes after the store has made the witness's folder.
func openStandIns(o Options, bodies *body.Store) (_ lodging.Places, closeAll func()) {
	places := lodging.Places{Machines: o.StandIns.Machines, Last: o.StandIns.Last}
	if o.StandIns.FolderBudget == 0 {
		return places, func() {}
	}
	dir := StandInDir(o.Witness)
	device := disk.Device(o.FS, o.Data)
	places.SharesDevice = device != 0 && device == disk.Device(o.FS, o.FS.PathDir(o.Witness))
	var reserve func() int64
	if places.SharesDevice { // it must be full well before new mail is deferred
		reserve = func() int64 { return bodies.Stats().Reserve }
	}
	folder := lodging.OpenFolder(o.FS, dir, o.StandIns.FolderBudget, reserve)
	places.Folder = lodging.Place{Name: dir, Keeper: standin.Seal(folder, o.Keys)}
	return places, folder.Close
}

// LendStandIn is lodging.Lend, for a former machine that can't run. It uses only Side, FS, Witness, Keys, PeerAddress and StandIns.
func LendStandIn(ctx context.Context, o Options) error {
	folder := lodging.OpenFolder(o.FS, StandInDir(o.Witness), o.StandIns.FolderBudget, nil)
	defer folder.Close()
	caller := peer.Caller(peer.Options{Side: o.Side, Keys: o.Keys, Address: o.PeerAddress})
	return lodging.Lend(ctx, standin.Seal(folder, o.Keys), caller, func() bool { return true })
}
