package transfer

import (
	"context"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Inventory is the bodies that an account's messages use, and those of them that neither disk can give.
type Inventory struct {
	Used, Lacking []mailbox.ContentID
	Returned      []replica.Returned  // an earlier release lists none
	Shared        merge.SharedFolders // nor any of these
	// Alone is set by a side whose peer may have folders that it lacks. It has the names of its own.
	Alone map[string]bool
	Knows merge.Knowledge // 1.3.0 leaves it to Alone
}

// Inventory has the server read all of an account's mail, and repair what it can from its peer.
func (c Client) Inventory(ctx context.Context, account string) (in Inventory, err error) {
	err = c.Call(ctx, "inventory", func(w *Writer) error { return w.Record(account) }, func(r Reader) error { return r.Read(&in, nil) })
	if in.Alone != nil {
		in.Knows = max(in.Knows, merge.PeerUnknown)
	}
	return in, err
}

func (s mail) inventory(ctx context.Context, r Reader, w *Writer) (err error) {
	var account string
	if err := r.Read(&account, nil); err != nil {
		return err
	}
	var in Inventory
	if in.Used, in.Lacking, err = s.replica.Inventory(ctx, account); err != nil {
		return err
	}
	if in.Returned, err = s.replica.Returned(ctx, account); err != nil {
		return err
	}
	if in.Knows = s.knows(); in.Knows != merge.AllKnown {
		in.Alone = map[string]bool{mailbox.Inbox: true}
	}
	if err := s.replica.Look(ctx, account, in.noteFolders); err != nil {
		return err
	}
	// As in pack, an account that was removed still has its mail.
	if err := s.check(account); err != nil && len(in.Used) == 0 {
		return err
	}
	return w.Record(in)
}

func (in *Inventory) noteFolders(a replica.Reader) {
	in.Shared = a.SharedFolders()
	for _, f := range a.FolderFacts() {
		if in.Alone != nil && f.Exists {
			in.Alone[f.Name] = true
		}
	}
}

// Supply gives the server bodies that its messages use and that it lacks. fill writes their bytes.
func (c Client) Supply(ctx context.Context, fill func(*Writer) error) error {
	return c.Call(ctx, "supply", fill, func(r Reader) error { return r.Read(nil, nil) })
}

func (s mail) supply(ctx context.Context, r Reader, _ *Writer) error {
	var bodies Bodies
	defer bodies.Release()
	if err := bodies.Receive(ctx, s.replica, r, nil); err != nil {
		return err
	}
	return s.replica.Supplied(ctx, slices.Collect(maps.Keys(bodies.pins)))
}
