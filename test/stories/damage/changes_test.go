package damage_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug K2. While the sides are apart, a user takes a message out of Junk on b, and Junk is emptied on a. A deletion takes only what
// its side has seen, so the message is kept in INBOX. But only the side that made the move rescues it, when it stores the
// tombstone. A side whose metadata was damaged, or that was restored or replaced, hands over its move and then forgets the message.
// So damage to one file destroys mail that both disks had, though the move was handed over and the body is sound.
func TestMailThatWasMovedAwayFromADeletionSurvivesDamagedMetadata(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		fault func(*rig.Rig)
	}{
		{"control: a restart", func(r *rig.Rig) { r.Restart(b, r.Sides[b].FS) }},
		{"one bit of a table", func(r *rig.Rig) {
			r.Restart(b, r.Sides[b].FS)
			r.Stop(b)
			disk := r.Sides[b].FS
			r.Spoil(disk, r.Files(disk, "/data/meta/*.sst")[0], rig.FlipAt(10))
			r.Restart(b, disk)
			findDamage(r)
		}},
		{"a backup that has the move", func(r *rig.Rig) {
			backup := r.Image(b, 100)
			r.Restart(b, r.Sides[b].FS)
			r.Restore(b, backup)
			r.Start(b)
		}},
		{"a replaced machine that boots again", func(r *rig.Rig) {
			old := r.Image(b, 100)
			r.Restart(b, vfs.NewCrashableMem())
			r.Wire.Repair()
			r.Settle()
			successor := r.Sides[b].FS
			r.Restart(b, old)
			time.Sleep(2 * rig.Bound)
			r.Restart(b, successor)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Must(r.Send(a, "u0", "no spam", 1000))
				rig.MoveNamed(r, a, mailbox.Inbox, "Junk", "no spam")
				r.Settle()
				r.Part()
				rig.MoveNamed(r, b, "Junk", mailbox.Inbox, "no spam")
				rig.MoveNamed(r, a, "Junk", "", "no spam")
				c.fault(r)
				r.Wire.Repair()
				r.Converge()
			})
		})
	}
}

// Bug Q1. A late disk's move rescues only if that disk had seen the pair's last rebuild. A recovery forgot which that was. So on
// a pair that had ever been rebuilt, damage to one file destroyed mail that had been moved away from a deletion.
func TestAMoveRescuesAfterDamageOnAPairThatHasBeenRebuiltBefore(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*rig.Rig, *vfs.MemFS){
		"one bit of a table": func(r *rig.Rig, disk *vfs.MemFS) { r.Spoil(disk, r.Files(disk, "/data/meta/*.sst")[0], rig.FlipAt(10)) },
		"no tables": func(r *rig.Rig, disk *vfs.MemFS) {
			for _, table := range r.Files(disk, "/data/meta/*.sst") {
				r.Must(disk.Remove(table))
			}
		},
	} {
		for rebuilt := range 2 {
			t.Run(fmt.Sprint(name, ", after a rebuild of side ", rebuilt), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					rig.Stock(r)
					r.Restart(rebuilt, vfs.NewCrashableMem())
					r.Settle()
					r.Must(r.Send(a, "u0", "no spam", 1000))
					rig.MoveNamed(r, a, mailbox.Inbox, "Junk", "no spam")
					r.Settle()
					r.Part()
					rig.MoveNamed(r, b, "Junk", mailbox.Inbox, "no spam")
					rig.MoveNamed(r, a, "Junk", "", "no spam")
					r.Restart(b, r.Sides[b].FS)
					r.Stop(b)
					disk := r.Sides[b].FS
					harm(r, disk)
					r.Restart(b, disk)
					findDamage(r)
					r.Wire.Repair()
					r.Converge()
				})
			})
		}
	}
}

// Bug K3. A side that is alone acknowledges a delivery or a deletion, and loses power within the second before its witness is synced.
// If the end of Pebble's log is damaged too, store.checkEnd takes that for a sync that never finished. The second copy
// in the outbox has the change, whole and with a good checksum, but it is not used, and the next renewal overwrites it.
// The side doesn't count as old either, so it gives the lost message's UID to the next one.
func TestAChangeThatTheOutboxHasSurvivesAPowerCutThatDamagesTheLog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		before time.Duration // the power fails
		change func(r *rig.Rig, v rig.View) error
	}{
		{"control: a delivery two seconds before", 2 * time.Second, deliverOnB},
		{"a delivery just before", 0, deliverOnB},
		{"control: a deletion two seconds before", 2 * time.Second, deleteOnB},
		{"a deletion just before", 0, deleteOnB},
		{"control: a delivery that was read two seconds before", 2 * time.Second, deliverAndReadOnB},
		{"a delivery that was read just before", 0, deliverAndReadOnB},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Part()
				v, err := r.Look(b, "u0")
				r.Must(err)
				time.Sleep(2*time.Second + time.Second/3)
				earlier := r.Image(b, 100)
				log := slices.Max(r.Files(earlier, "/data/meta/*.log"))
				sound := int(must.Get(earlier.Stat(log))(r.T).Size())

				r.Must(c.change(r, v))
				time.Sleep(c.before)
				r.Sides[b].Dead.Store(true)
				r.Unplug(b)
				disk := r.Image(b, 0)
				at := sound + 40                                     // in what the change has added
				if int(must.Get(disk.Stat(log))(r.T).Size()) <= at { // only the ring has that yet
					added := must.Get(io.ReadAll(must.Get(r.Sides[b].FS.Open(log))(r.T)))(r.T)[at:][:32]
					log = slices.Max(r.Files(disk, ringFiles))
					at = bytes.Index(must.Get(io.ReadAll(must.Get(disk.Open(log))(r.T)))(r.T), added)
				}
				r.Spoil(disk, log, func(data []byte) []byte {
					data[at] ^= 1
					return data
				})
				r.Restart(b, disk)
				time.Sleep(rig.Bound)
				r.Must(r.Send(b, "u0", "the next", 100))
				_ = r.Read(b, "u0") // a side that has found the damage waits for its peer
				r.Wire.Repair()
				r.Converge()
			})
		})
	}
}

func deliverOnB(r *rig.Rig, _ rig.View) error { return r.Send(b, "u0", "the last", 100) }

func deliverAndReadOnB(r *rig.Rig, v rig.View) error {
	r.Must(deliverOnB(r, v))
	return r.Read(b, "u0")
}

func deleteOnB(r *rig.Rig, v rig.View) error {
	h := r.Sides[b].Open("u0")
	defer h.Close()
	r.Note("u0", rig.NameOf(v.Listed[0].Text), func(f *rig.Fate) { f.Doomed, f.Gone = true, true })
	return h.Remove(r.T.Context(), v.Ref, []mailbox.UID{v.Listed[0].UID})
}

// Bug Q4. Some of these places take the folder's record and spare those of its mail. The audit after the rebuild must find nothing to repair.
func TestADamagedBlockChangesNoUIDValidity(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for at := 0; at < 100; at += 4 {
		t.Run(fmt.Sprint("at ", at), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				h := r.Sides[a].Open("u0")
				r.Must(h.Create(r.T.Context(), "Kept", ""))
				h.Close()
				for i := range 100 {
					r.Must(r.Send(a, "u0", fmt.Sprint("m", i), 100))
				}
				for i := range 5 {
					rig.MoveNamed(r, a, "INBOX", "Kept", fmt.Sprint("m", i))
				}
				r.Settle()
				before, _, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, "u0", "Kept")
				r.Must(err)
				disk := r.Sides[b].FS
				r.Restart(b, disk)
				r.Stop(b)
				for _, table := range r.Files(disk, "/data/meta/*.sst") {
					r.Spoil(disk, table, rig.FlipAt(at))
				}
				r.Restart(b, disk)
				findDamage(r)
				r.Settle()
				_, err = r.Sides[b].Verify(r.T.Context())
				r.Must(err)
				r.Settle()
				after, _, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, "u0", "Kept")
				if r.Must(err); before.Ref != after.Ref {
					r.T.Errorf("Kept was %v, and is %v", before.Ref, after.Ref)
				}
			})
		})
	}
}
