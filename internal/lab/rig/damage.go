package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/iosched"
)

// A harm changes a file's bytes. Nil deletes it.
type Harm func([]byte) []byte

func FlipAt(percent int) Harm {
	return func(data []byte) []byte {
		if len(data) > 0 {
			data[(len(data)-1)*percent/100] ^= 1
		}
		return data
	}
}

var Harms = map[string]Harm{
	"first bit":  FlipAt(0),
	"early bit":  FlipAt(10),
	"middle bit": FlipAt(50),
	"late bit":   FlipAt(97),
	"halved":     func(data []byte) []byte { return data[:len(data)/2] },
	"clipped":    func(data []byte) []byte { return data[:max(0, len(data)-100)] },
	"emptied":    func(data []byte) []byte { return data[:0] },
	"deleted":    nil,
}

func (r *Rig) Files(disk vfs.FS, pattern string) (files []string) {
	r.T.Helper()
	names, err := disk.List(path.Dir(pattern))
	r.Must(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if match, _ := path.Match(path.Base(pattern), name); match {
			files = append(files, path.Join(path.Dir(pattern), name))
		}
	}
	if files == nil {
		r.T.Fatalf("no file is called %s", pattern)
	}
	return files
}

func (r *Rig) Spoil(disk vfs.FS, name string, how Harm) {
	r.T.Helper()
	f, err := disk.Open(name)
	r.Must(err)
	data, err := io.ReadAll(f)
	r.Must(errors.Join(err, f.Close(), disk.Remove(name)))
	if how != nil {
		f, err = disk.Create(name, vfs.WriteCategoryUnspecified)
		r.Must(err)
		_, err = f.Write(how(data))
		r.Must(errors.Join(err, f.Sync(), f.Close()))
	}
	dir, err := disk.OpenDir(path.Dir(name))
	r.Must(err)
	r.Must(errors.Join(dir.Sync(), dir.Close()))
}

func MoveNamed(r *Rig, side int, from, to, name string) {
	r.T.Helper()
	ctx, n := r.T.Context(), r.Sides[side].Node
	status, messages, err := ReadFolder(ctx, n, "u0", from)
	r.Must(err)
	i := slices.IndexFunc(messages, func(m Shown) bool { return NameOf(m.Text) == name })
	h := n.Open("u0")
	defer h.Close()
	if to == "" {
		r.Must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[i].UID}))
		return
	}
	_, err = h.Move(ctx, status.Ref, []mailbox.UID{messages[i].UID}, to)
	r.Must(err)
}

func (r *Rig) MarkDamaged(disk vfs.FS) {
	r.Must(must.Get(disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified))(r.T).Close())
}

// RecoverSide restarts a side that has found damage in its metadata.
func RecoverSide(r *Rig, side int) {
	disk := r.Sides[side].FS
	r.Stop(side)
	mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified)
	r.Must(err)
	r.Must(mark.Close())
	if r.Restart(side, disk); !r.Sides[side].Recovering() {
		r.T.Fatal("there was no recovery")
	}
}

// AwaitSegments waits until new bodies are in their files, and no longer read from memory.
func AwaitSegments() {
	time.Sleep(110 * time.Millisecond)
	if seeks, _ := strconv.ParseBool(os.Getenv(iosched.Override)); seeks {
		time.Sleep(5100 * time.Millisecond)
	}
}

// AwaitEmptyRing waits until a side's ring could make up for no damage to its other files.
func (r *Rig) AwaitEmptyRing(side int) {
	disk := r.Sides[side].FS
	r.Await("an empty ring", func() bool {
		info, err := disk.Stat(r.Files(disk, "/data/*"+Ring)[0])
		return err == nil && info.Size() == 0
	})
}

// DamageBody overwrites a side's copy of a message.
func (r *Rig) DamageBody(side int, account, name string) {
	AwaitSegments()
	disk, text := r.Sides[side].FS, r.Fates[Subject{account, name}].Text
	names, err := disk.List("/data/bodies")
	r.Must(err)
	for _, name := range names {
		file, err := disk.OpenReadWrite("/data/bodies/"+name, vfs.WriteCategoryUnspecified)
		r.Must(err)
		data, err := io.ReadAll(file)
		if at := bytes.Index(data, []byte(text[len(text)-32:])); at >= 0 {
			_, err = file.WriteAt(make([]byte, 32), int64(at))
		}
		r.Must(errors.Join(err, file.Sync(), file.Close()))
	}
}

// HarmSegments applies harm to each of a side's files of bodies.
func (r *Rig) HarmSegments(side int, harm func(disk vfs.FS, path string) error) {
	AwaitSegments()
	disk := r.Sides[side].FS
	names, err := disk.List("/data/bodies")
	r.Must(err)
	for _, name := range names {
		if strings.HasSuffix(name, Bodies) {
			r.Must(harm(disk, "/data/bodies/"+name))
		}
	}
	dir, err := disk.OpenDir("/data/bodies")
	r.Must(err)
	r.Must(errors.Join(dir.Sync(), dir.Close()))
}

func (r *Rig) AwaitLosses(side int, damaged, lost int64, accounts ...string) {
	r.T.Helper()
	r.Await(fmt.Sprintf("%d damaged and %d lost bodies", damaged, lost), func() bool {
		s := r.Sides[side].Status()
		return !s.Checking && s.Losses.Damaged == damaged && s.Losses.Lost == lost && slices.Equal(s.Losses.Accounts, accounts)
	})
}

// ConvergeApart shows that each side has its own copy of every body.
func (r *Rig) ConvergeApart() {
	r.T.Helper()
	r.Settle()
	r.Wire.Cut()
	for _, broken := range r.Check() {
		r.T.Error(broken)
	}
}

// These stories are about mail that a side lists while its body is only on the peer.

// Strand gives side from a message, and leaves it listed on both sides, with sixteen seconds to go until its body has crossed.
func (r *Rig) Strand(from int, account string, meanwhile func()) {
	r.T.Helper()
	r.Part()
	r.Must(r.Send(from, account, "stranded", 1<<20))
	meanwhile()
	r.Wire.Limit(64 << 10)
	r.Rejoin()
	r.Await("the join", func() bool { return r.Sides[A].Status().Current && r.Sides[B].Status().Current })
	for side := range r.Sides {
		_, err := r.List(side, account)
		r.Must(err)
	}
}

func (r *Rig) RejoinAtFullSpeed() {
	r.Wire.Limit(0)
	r.Rejoin()
}

// Copies counts the stranded message in a folder, by reading it.
func (r *Rig) Copies(side int, account, folder string) int {
	r.T.Helper()
	_, messages, err := ReadFolder(r.T.Context(), r.Sides[side].Node, account, folder)
	r.Must(err)
	n := 0
	for _, m := range messages {
		if m.Text == r.Fates[Subject{account, "stranded"}].Text {
			n++
		}
	}
	return n
}
