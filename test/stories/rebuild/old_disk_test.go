package rebuild_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug O9. Both sides start on older copies of their data folders, as after a mistake with a storage system's snapshots, and meet. The operator follows
// the runbook on each: "Start on the right disk, and wait for OK". Each right disk has all the mail, but counts as old beside its salvaged peer,
// and is emptied. So all that came since the copies were made is destroyed on both disks, and no loss is known.
func TestRightDisksThatFollowOlderCopiesKeepTheirMail(t *testing.T) {
	t.Parallel()
	for name, sides := range map[string][]int{"control: on one side": {b}, "on both sides": {a, b}} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				older := [2]*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}
				r.Must(r.Send(a, "u0", "on both right disks", 1000))
				r.Settle()
				r.Stop(a)
				r.Stop(b)
				right := [2]*vfs.MemFS{r.Image(a, 100), r.Image(b, 100)}

				for _, side := range sides {
					r.Restore(side, older[side])
				}
				r.Restart(a, r.Sides[a].FS)
				r.Restart(b, r.Sides[b].FS)
				r.Settle()

				for _, side := range sides {
					r.Restore(side, right[side])
					r.Start(side)
					r.AwaitLink()
					r.Settle()
				}
				time.Sleep(time.Minute)
				r.Converge()
			})
		})
	}
}

// Bug Q3. The end that gives a snapshot away must outlast any number of later starts.
func TestTwoSnapshotsAndManyStartsCoverNoRightDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const starts = 300
		r.Pair()
		rig.SaveDraft(r, "early")
		ofA, ofB := r.Image(a, 100), r.Image(b, 100)
		rig.SaveDraft(r, "late")
		r.Stop(a)
		r.Stop(b)
		right := r.Image(a, 100)
		for range starts {
			r.Restart(b, ofB)
		}
		r.Restart(a, ofA)
		r.Settle()
		rig.SaveDraft(r, "meanwhile")
		rig.PutBack(r, b, vfs.NewCrashableMem())
		rig.PutBack(r, a, right)
		rig.ExpectDrafts(r, "in the end", "early", "late", "meanwhile")
	})
}

// Bug M2. A side with an old disk asks its peer for the bodies that it lacks. If the user has deleted such a message since,
// the peer has none, and the old disk logs the message as lost. merge.Account.Empty takes that line for new mail, and
// keeps the message. The peer has pruned its tombstone, so nothing ever deletes it here: the sides differ for good.
func TestAnOldDiskThatLacksABodyKeepsNoDeletedMail(t *testing.T) {
	t.Run("control: the old disk has its bodies", func(t *testing.T) { oldDiskLacksABody(t, false) })
	t.Run("a file of bodies is missing", func(t *testing.T) { oldDiskLacksABody(t, true) })
}

func appendThrough(ctx context.Context, s *rig.Server, account, folder, text string) error {
	body, err := s.Receive(ctx, strings.NewReader(text))
	if err != nil {
		return err
	}
	defer body.Release()
	h := s.Open(account)
	defer h.Close()
	_, err = h.Append(ctx, folder, mailbox.Quota{}, backend.NewMessage{Body: body, Date: time.Now()})
	return err
}

func oldDiskLacksABody(t *testing.T, fileIsMissing bool) {
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		const text = "Subject: deleted long ago\r\n\r\nhello\r\n"
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Pair()
		h := r.Sides[a].Open(account)
		r.Must(h.Create(ctx, "Old", ""))
		r.Must(appendThrough(ctx, r.Sides[a], account, "Old", text))
		r.Settle()
		time.Sleep(5 * time.Second)
		backup := r.Image(a, 100)

		r.Must(h.Delete(ctx, "Old"))
		h.Close()
		r.Settle()
		r.Sides[b].Collect()
		r.Await("collection", func() bool { return r.Sides[b].Status().Bodies.Reclaimed > 0 })
		time.Sleep(5 * time.Second)

		r.Restore(a, backup)
		if fileIsMissing {
			r.HarmSegments(a, vfs.FS.Remove)
		}
		// In a rebuild of many accounts, most have their turn after the bodies have been asked for. A slow sync stands in for that.
		cure := r.Stall(700*time.Millisecond, rig.Metadata)
		r.Start(a)
		time.Sleep(20 * time.Second)
		cure()
		r.Settle()
		time.Sleep(time.Minute)

		for side, s := range r.Sides {
			h := s.Open(account)
			defer h.Close()
			if used, err := h.Usage(ctx); err != nil || used.Messages != 0 {
				t.Errorf("side %d counts %d messages against the quota of an empty account (%v)", side, used.Messages, err)
			}
			if lost, err := s.LostMail(ctx, ""); err != nil || lost.Count != 0 {
				t.Errorf("side %d names deleted mail as lost: %+v (%v)", side, lost.Messages, err)
			}
			if _, err := h.Status(ctx, "Old"); err == nil {
				t.Errorf("side %d shows the deleted folder again", side)
			}
		}

		// The body turns up: from a backup, or as here with somebody else's mail.
		r.Must(appendThrough(ctx, r.Sides[b], "somebody", "INBOX", text))
		time.Sleep(time.Minute)
		_, err := r.Sides[a].Verify(ctx) // as the scrub does
		r.Must(err)
		r.Settle()
		for side, s := range r.Sides {
			if _, messages, _ := rig.ReadFolder(ctx, s.Node, account, "Old"); len(messages) > 0 {
				t.Errorf("side %d shows the deleted message again, as UID %d", side, messages[0].UID)
			}
		}
	})
}

// Bug S11. An old disk can keep a message through its rebuild that has been deleted. If it lacks that message's body, it asks the peer as soon
// as they link, and on "I have none" records a change of its own (SetLost). Empty keeps every message that has a change of ours still on
// its way, though only a creation can bring one into being on the peer. So this side alone now has the deleted message, as lost mail, and
// its status is critical for good. If the same bytes ever come again, as `twinbox restore account` brings them, the next scrub shows
// the message on both sides, under a new UIDVALIDITY. It takes a backup that lacks a body, or just one flipped bit in Pebble's log.

// Each of these runs before the message is deleted, and returns what then starts b on a disk from before that.
var oldDiskPlots = map[string]func(r *rig.Rig, account string) (goBack func()){
	"a whole backup (the control)": func(r *rig.Rig, _ string) func() {
		backup := r.Image(b, 100)
		return func() {
			r.Restore(b, backup)
			r.Start(b)
		}
	},
	"a backup that lacks the body": func(r *rig.Rig, account string) func() {
		r.Part()
		r.HarmSegments(b, vfs.FS.Remove)
		r.AwaitLosses(b, 1, 0, account)
		backup := r.Image(b, 100)
		r.Rejoin()
		r.AwaitLosses(b, 0, 0)
		return func() {
			r.Restore(b, backup)
			r.Start(b)
		}
	},
	"a flipped bit in the log": func(r *rig.Rig, _ string) func() {
		time.Sleep(2 * time.Second)
		disk := r.Sides[b].FS
		log := slices.Max(r.Files(disk, "/data/meta/*.log"))
		at := must.Get(disk.Stat(log))(r.T).Size() + 20
		return func() {
			r.Stop(b)
			r.Spoil(disk, log, func(data []byte) []byte {
				data[at] ^= 1
				return data
			})
			r.Restart(b, disk)
		}
	},
}

// Bug S11.
func TestAnOldDiskThatLacksABodyBringsNoDeletedMailBack(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, plot := range oldDiskPlots {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					const text = "a draft\nthat is deleted later"
					account, ctx := rig.AccountAt(home), r.T.Context()
					r.Pair()
					h := r.Sides[a].Open(account)
					defer h.Close()
					draft, err := r.Sides[a].Receive(ctx, strings.NewReader(text))
					r.Must(err)
					placed, err := h.Append(ctx, mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: draft, Date: time.Now()})
					draft.Release()
					r.Must(err)
					r.Settle()
					goBack := plot(r, account)

					before, err := h.Status(ctx, mailbox.Inbox)
					r.Must(err)
					r.Must(h.Remove(ctx, before.Ref, placed.To))
					r.Settle()
					time.Sleep(time.Minute) // for collection

					goBack()
					r.Settle()
					time.Sleep(time.Minute)
					if lost, err := r.Sides[b].LostMail(ctx, ""); err != nil || lost.Count > 0 {
						r.T.Errorf("side b reports deleted mail as lost: %+v (%v)", lost.Messages, err)
					}

					r.Must(rig.Deliver(ctx, r.Sides[a].Node, "somebody else", text))
					time.Sleep(time.Minute)
					_, err = r.Sides[b].Verify(ctx) // as the next scrub would
					r.Must(err)
					r.Settle()
					for side, s := range r.Sides {
						if now, messages, err := rig.Inbox(ctx, s.Node, account); err != nil || len(messages) > 0 || now.Validity != before.Validity {
							r.T.Errorf("side %d shows %d deleted messages, and UIDVALIDITY %d after %d (%v)", side, len(messages), now.Validity, before.Validity, err)
						}
					}
				})
			})
		}
	}
}

// Bug Z2. A guard for the fix of K2. It PASSES without any fix and with a right one, and fails if every move that an old disk
// hands over rescues its message. Here the move was lost with b's disk. The user deletes the message later, on a
// whole and linked pair, and there is then no copy anywhere. It must not come back when the disk turns up (promise 4).

// moveOrDelete moves a message, or deletes it if there is no target.
func moveOrDelete(r *rig.Rig, side int, from, to, name string) {
	r.T.Helper()
	ctx, n := r.T.Context(), r.Sides[side].Node
	status, messages, err := rig.ReadFolder(ctx, n, "u0", from)
	r.Must(err)
	uids := []mailbox.UID{messages[slices.IndexFunc(messages, func(m rig.Shown) bool { return rig.NameOf(m.Text) == name })].UID}
	h := n.Open("u0")
	defer h.Close()
	if to == "" {
		err = h.Remove(ctx, status.Ref, uids)
	} else {
		_, err = h.Move(ctx, status.Ref, uids, to)
	}
	r.Must(err)
}

// Bug Z2.
func TestAnOldDisksMoveRevivesNoMailThatWasDeletedLater(t *testing.T) {
	t.Parallel()
	for name, machine := range map[string]bool{"the data folder is put back": false, "the replaced machine boots": true} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Must(r.Send(a, "u0", "secret", 1000))
				r.Settle()
				r.Part()
				moveOrDelete(r, b, mailbox.Inbox, "Sent", "secret")
				r.Sides[b].Dead.Store(true)
				r.Unplug(b)
				old := r.Image(b, 100)
				if machine {
					r.Restart(b, vfs.NewCrashableMem())
				} else {
					r.Restore(b, vfs.NewCrashableMem())
					r.Start(b)
				}
				r.Wire.Repair()
				r.Settle()

				time.Sleep(time.Minute)
				moveOrDelete(r, a, mailbox.Inbox, "Trash", "secret")
				moveOrDelete(r, a, "Trash", "", "secret")
				r.Settle()
				time.Sleep(10 * time.Second)

				if machine {
					successor := r.Sides[b].FS
					r.Restart(b, old)
					time.Sleep(2 * rig.Bound)
					r.Restart(b, successor)
				} else {
					r.Restore(b, old)
					r.Start(b)
				}
				r.Settle()
				for side, s := range r.Sides {
					h := s.Open("u0")
					status, err := h.Status(r.T.Context(), "Sent")
					if h.Close(); err != nil || status.Messages != 0 {
						t.Errorf("side %d: the deleted message is back, in Sent (%v)", side, err)
					}
				}
			})
		})
	}
}
