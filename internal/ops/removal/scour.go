package removal

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	scourLook = 10 * time.Second
	scourRest = 30 * time.Minute // so that many erasures share one
)

// keepScoured has this side's files rewritten after erasures. It waits for a second look, by which the peer's part, and any reader, have ended.
func (k *Keeper) keepScoured(ctx context.Context) {
	var last uint64
	if mark, err := k.node.Scoured(); err == nil {
		k.scoured.Store(&mark)
	}
	for sleep.For(ctx, scourLook) {
		mark := k.erasures()
		if mark == 0 || mark != last {
			last = mark
			continue
		}
		scoured, err := k.node.Scour(mark)
		if err == nil {
			k.scoured.Store(&mark)
		}
		switch {
		case ctx.Err() != nil, err == nil && !scoured:
			continue
		case err != nil:
			k.log.Warn("can't take erased mail out of the files yet", "error", err)
		default:
			k.log.Info("erased mail has been taken out of this side's files")
		}
		sleep.For(ctx, scourRest)
	}
}

// erasures returns a digest of those that are complete, or 0 while this side may have yet to hear of one.
// It changes whenever a disk is found old, as that may have sent its peer what was erased.
func (k *Keeper) erasures() uint64 {
	if !k.node.InStep() {
		return 0
	}
	digest, _ := k.digest()
	return digest
}

// Findings has a note from an erasure until this side's files have been scoured of it.
func (k *Keeper) Findings() []status.Finding {
	digest, underWay := k.digest()
	switch scoured := k.scoured.Load(); {
	case underWay, digest != 0 && (scoured == nil || *scoured != digest):
	case digest != 0 && k.node.HasSetAside():
		return []status.Finding{{Kind: "erasure", Text: "an erasure is pending: the subjects of erased mail may be in `meta-damaged`, until you delete that"}}
	default:
		return nil
	}
	return []status.Finding{{Kind: "erasure", Text: "an erasure is pending: erased mail is still in the files, until they have been rewritten; " +
		"that waits for the peer, for a first off-site copy that is being read, and for half an hour after the last time"}}
}

func (k *Keeper) digest() (digest uint64, underWay bool) {
	disk := k.node.Disk()
	for _, r := range k.register.Removed() {
		if underWay = underWay || r.Erased && !r.Emptied; r.Erased && r.Emptied {
			digest += xxhash.Sum64String(fmt.Sprint(r.Key, " ", r.At.UnixNano(), disk.Birth, disk.PeerBirth))
		}
	}
	return digest, underWay
}
