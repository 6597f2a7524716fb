package damage_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// lastFrame is b's ring after a power cut.
type lastFrame struct {
	image                 *vfs.MemFS
	ring                  string
	body, commits, parity int // offsets
}

// cutBoth has both sides lose power just after a client of b has seen a new message. It starts a again, with the link cut.
func cutBoth(r *rig.Rig, taker int, account string) (f lastFrame) {
	r.Must(r.Send(taker, account, "first", 5000))
	r.Settle()
	r.Must(r.Read(b, account))
	time.Sleep(11 * time.Second)
	r.Must(r.Send(taker, account, "last", 5000))
	r.Must(r.Read(b, account))
	r.Sides[a].Dead.Store(true)
	f.image = kill(r, 0)
	peers := r.Image(a, 0)
	r.Wire.Cut()
	r.Restart(a, peers)

	return findLastFrame(r, f.image, account)
}

func findLastFrame(r *rig.Rig, image *vfs.MemFS, account string) lastFrame {
	f := lastFrame{image: image, ring: slices.Max(r.Files(image, ringFiles))}
	text, data := r.Fates[rig.Subject{Account: account, Name: "last"}].Text, must.Get(disk.ReadFile(image, f.ring))(r.T)
	for f.parity = len(data) - disk.PageSize; !bytes.HasPrefix(data[f.parity:], data[:8]); { // each piece begins with the salt
		f.parity -= disk.PageSize
	}
	f.body, f.commits = bytes.Index(data, []byte(text[len(text)/2:][:32])), len(bytes.TrimRight(data[:f.parity], "\x00"))-1
	return f
}

func (f lastFrame) flip(r *rig.Rig, at int) {
	r.Spoil(f.image, f.ring, func(data []byte) []byte {
		data[at] ^= 1
		return data
	})
}

// ruin is a flip with no parity left to mend it.
func (f lastFrame) ruin(r *rig.Rig, at int) {
	f.flip(r, at)
	r.Spoil(f.image, f.ring, func(data []byte) []byte { return data[:f.parity] })
}

// serveApart has b take new mail before it meets its peer, and show it if it will.
func serveApart(r *rig.Rig, account string) {
	r.Must(r.Send(b, account, "next", 5000))
	_, _ = r.List(b, account) // the judge has what it shows
	r.Wire.Repair()
	r.Converge()
	wantOneMessageForEachUID(r, account)
}

func TestBothSidesLosePowerAndALastFrameRots(t *testing.T) {
	t.Parallel()
	for _, taker := range []int{a, b} {
		rig.AtEachHome(t, fmt.Sprint("delivered to side ", taker), func(r *rig.Rig, account string) {
			f := cutBoth(r, taker, account)
			f.ruin(r, f.body)
			r.Restart(b, f.image)
			r.Wire.Repair()
			r.Converge()
		})
	}
}

// lose makes a page unreadable. An operation has no length, but the first read from the start is of the whole file.
func (f lastFrame) lose(r *rig.Rig, at int) {
	var tried atomic.Bool
	r.Inject(func(side int, op errorfs.Op) error {
		inPage := op.Kind == errorfs.OpFileReadAt && (op.Offset/disk.PageSize == int64(at/disk.PageSize) || op.Offset == 0 && op.Path == f.ring && !tried.Swap(true))
		if side == b && op.Path == f.ring && (op.Kind == errorfs.OpFileRead || inPage) {
			return syscall.EIO
		}
		return nil
	})
}

// Bug RN5.
func TestABadSectorInALastFrameDoesNotPassForATornWrite(t *testing.T) {
	t.Parallel()
	for _, taker := range []int{a, b} {
		for _, inBody := range []bool{true, false} {
			rig.AtEachHome(t, fmt.Sprint("delivered to side ", taker, ", in the body ", inBody), func(r *rig.Rig, account string) {
				f := cutBoth(r, taker, account)
				f.lose(r, map[bool]int{true: f.body, false: f.commits}[inBody])
				r.Restart(b, f.image)
				if inBody && r.Sides[b].Recovering() {
					r.T.Error("a body has cost a recovery")
				}
				serveApart(r, account)
			})
		}
	}
}

// Bug RN6.
func TestALastFrameWhoseBytesChangeLeavesOnePairThoughTheSidesStartApart(t *testing.T) {
	t.Parallel()
	for _, taker := range []int{a, b} {
		for _, inBody := range []bool{true, false} {
			rig.AtEachHome(t, fmt.Sprint("delivered to side ", taker, ", in the body ", inBody), func(r *rig.Rig, account string) {
				f := cutBoth(r, taker, account)
				f.ruin(r, map[bool]int{true: f.body, false: f.commits}[inBody])
				r.Restart(b, f.image)
				serveApart(r, account)
			})
		}
	}
}
