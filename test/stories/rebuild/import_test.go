package rebuild_test

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// importOne brings a source's INBOX with one message to side a, as the importer does.
func importOne(r *rig.Rig, ctx context.Context, account string, validity uint32) error {
	text := []byte("old mail\n")
	return callSideA(r, ctx, "import", struct {
		Account string
		merge.Import
	}{account, merge.Import{Name: mailbox.Inbox, Validity: validity, HighWater: mailbox.HighWater{Next: 2}, From: 1, Through: 2,
		Entries: []mailbox.Entry{{UID: 1, Content: bodytest.ID(text), Size: int64(len(text))}}}}, text)
}

// callSideA makes a call of an operator's command, with some messages.
func callSideA(r *rig.Rig, ctx context.Context, call string, question any, messages ...[]byte) error {
	var request, record bytes.Buffer
	r.Must(gob.NewEncoder(&record).Encode(question))
	w := tar.NewWriter(&request)
	item := func(name string, data []byte) {
		r.Must(w.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))}))
		_, err := w.Write(data)
		r.Must(err)
	}
	for _, text := range messages {
		item("message", text)
	}
	item(".record", record.Bytes())
	item(".end", nil)
	r.Must(w.Close())

	var mux transfer.Mux
	transfer.ServeMail(&mux, r.Sides[a].Node, auth.New(rig.Anybody{}))
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, transfer.Prefix+call, &request))
	for items := tar.NewReader(answer.Body); ; {
		item, err := items.Next()
		if err != nil {
			return err
		}
		if item.Name == ".end" {
			if refusal, _ := io.ReadAll(items); len(refusal) > 0 {
				return errors.New(string(refusal))
			}
			return nil
		}
	}
}

// Bug E11. The link ends at any moment of a folder's first batch. Home shows new mail alone, and loses its disk. The import is run again.
func TestAnImportThatIsRunAgainGivesNoUIDOfALostDiskToOtherMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const validity, roundTrip = 123456, 100 * time.Millisecond
	for lasts := roundTrip / 4; lasts < 6*roundTrip; lasts += roundTrip / 2 {
		rig.Story(t, func(r *rig.Rig) {
			account, shown := rig.AccountAt(a), map[string]string{}
			look := func(side int) {
				v, err := r.Look(side, account)
				r.Must(err)
				for _, m := range v.Listed {
					number := fmt.Sprint(v.Validity, "/", m.UID)
					if was, seen := shown[number]; seen && was != m.Text {
						r.T.Fatalf("after a cut at %v, %s has named %q and %q", lasts, number, rig.NameOf(was), rig.NameOf(m.Text))
					}
					shown[number] = m.Text
				}
			}
			r.Wire.SetRoundTrip(roundTrip)
			r.Pair()
			var importing sync.WaitGroup
			importing.Go(func() { _ = importOne(r, r.T.Context(), account, validity) }) // it may fail
			time.Sleep(lasts)
			r.Part()
			importing.Wait()
			r.Must(r.Send(a, account, "lost", 10))
			look(a)

			r.Stop(a)
			r.Wire.Repair()
			renew(r, a)
			r.Must(importOne(r, r.T.Context(), account, validity))
			r.Must(r.Send(a, account, "later", 10))
			look(a)
			look(b)
		})
	}
}

// Bug L16. Home goes down between committing a batch of an import and its peer storing it, and is rebuilt on another disk. The import is run again,
// and gives the same messages new identities. When the first disk is put back it hands over its own, and the batch is in the folder twice.
func TestADiskThatTurnsUpLateDoublesNoImportedMail(t *testing.T) {
	for name, crosses := range map[string]bool{"control: the batch had crossed": true, "home lost power first": false} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				account, ctx := rig.AccountAt(a), r.T.Context()
				r.Pair()
				batch := func(meanwhile func()) error {
					s := r.Sides[a]
					pin, err := s.Keep(ctx, strings.NewReader("old mail\r\n"))
					r.Must(err)
					defer pin.Release()
					in := merge.Import{Name: mailbox.Inbox, Validity: 123456, HighWater: mailbox.HighWater{Next: 2, ModSeq: 1},
						From: 1, Through: 2, Entries: []mailbox.Entry{{UID: 1, Content: pin.Content(), Size: pin.Size()}}}
					return s.Install(ctx, account, func(acc replica.Installer) (err error) {
						meanwhile()
						_, err = acc.Import(&in)
						return err
					})
				}
				var importing sync.WaitGroup
				importing.Go(func() {
					_ = batch(func() { // the command may fail, and is run again
						if !crosses {
							r.Wire.HoldUp(a, time.Second)
						}
					})
				})
				time.Sleep(100 * time.Millisecond)
				r.Sides[a].Dead.Store(true)
				r.Unplug(a)
				first := r.Image(a, 0)
				time.Sleep(rig.Bound)
				importing.Wait()
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Settle()
				r.Must(batch(func() {}))

				r.Restore(a, first)
				r.Start(a)
				r.Settle()
				for side := range r.Sides {
					if v, err := r.List(side, account); err != nil || len(v.Listed) != 1 {
						t.Errorf("the source has 1 message, and side %d has %d (%v)", side, len(v.Listed), err)
					}
				}
			})
		})
	}
}

// Bug M5. An import gives a folder the source's UIDVALIDITY, which is older than the one that the pair has ready for it. If
// home goes down before the verdict has crossed, the other side leads the next join, and joinFolder finds its own
// UIDVALIDITY higher, though no client ever saw it. The folder gets a third one, and no later run of the import mends that.
func TestAnImportThatBreaksOffKeepsTheSourcesUIDVALIDITY(t *testing.T) {
	t.Run("control: nothing fails", func(t *testing.T) { breakOffImport(t, false, false) })
	t.Run("home loses power in the first batch", func(t *testing.T) { breakOffImport(t, true, false) })
}

// Bug M5. The source's is lower than the one that this client has seen.
func TestAFolderThatWasOpenedDuringTheCrashGetsAHigherUIDVALIDITYAndAllItsMail(t *testing.T) {
	breakOffImport(t, true, true)
}

func breakOffImport(t *testing.T, crash, opened bool) {
	rig.Story(t, func(r *rig.Rig) {
		const sourceValidity = 123456
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Pair()
		// The source has two messages, and each is a batch.
		batch := func(uid mailbox.UID, meanwhile func()) (out merge.Imported, err error) {
			s := r.Sides[a]
			pin, err := s.Keep(ctx, strings.NewReader(strings.Repeat("old mail\r\n", int(uid))))
			r.Must(err)
			defer pin.Release()
			in := merge.Import{Name: mailbox.Inbox, Validity: sourceValidity, HighWater: mailbox.HighWater{Next: 3, ModSeq: 1},
				From: uid, Through: uid + 1, Entries: []mailbox.Entry{{UID: uid, Content: pin.Content(), Size: pin.Size()}}}
			return out, s.Install(ctx, account, func(acc replica.Installer) (err error) {
				meanwhile()
				out, err = acc.Import(&in)
				return err
			})
		}

		var seen uint32
		if crash {
			var importing sync.WaitGroup
			importing.Go(func() { _, _ = batch(1, func() { r.Wire.HoldUp(a, time.Second) }) }) // the command fails, and is run again
			time.Sleep(100 * time.Millisecond)
			r.Sides[a].Dead.Store(true)
			r.Unplug(a)
			disk := r.Image(a, 0)
			time.Sleep(2 * rig.Bound)
			importing.Wait()
			if opened {
				status, _, err := rig.Inbox(ctx, r.Sides[b].Node, account)
				r.Must(err)
				seen = status.Validity
			}
			r.Restart(a, disk)
			r.Settle()
		}
		for uid := range mailbox.UID(2) {
			_, err := batch(uid+1, func() {})
			r.Must(err)
		}

		for side, s := range r.Sides {
			status, messages, err := rig.Inbox(ctx, s.Node, account)
			r.Must(err)
			var uids []mailbox.UID
			for _, m := range messages {
				uids = append(uids, m.UID)
			}
			if opened {
				if status.Validity <= seen || len(uids) != 2 || messages[0].Text == messages[1].Text {
					t.Errorf("side %d has UIDVALIDITY %d and the UIDs %v, after a client saw %d", side, status.Validity, uids, seen)
				}
			} else if status.Validity != sourceValidity || len(uids) != 2 || uids[0] != 1 || uids[1] != 2 {
				t.Errorf("side %d has UIDVALIDITY %d and the UIDs %v; the source has %d and [1 2]", side, status.Validity, uids, sourceValidity)
			}
		}
	})
}

// Bug K180.
func TestMailThatAnImportCouldFetchAgainIsNotGivenUp(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		ctx, account := r.T.Context(), rig.AccountAt(a)
		r.Pair()
		r.Must(r.Sides[a].Amend(ctx, account, func(e replica.Editor) error { e.BeginImporting(); return nil }))
		r.Must(importOne(r, ctx, account, 123456))
		r.Settle()
		r.Part()
		for side := range r.Sides {
			r.AwaitEmptyRing(side)
			r.HarmSegments(side, vfs.FS.Remove)
		}
		r.Rejoin()
		r.AwaitLosses(a, 0, 1, account)
		if _, err := r.Sides[a].Acknowledge(ctx, "", false); !errors.Is(err, repair.ErrImporting) {
			t.Fatalf("the acknowledgement says: %v", err)
		}
		r.Must(r.Send(a, account, "the way out", 100))
		r.Settle()
		if lost, err := r.Sides[a].Acknowledge(ctx, "", false); err != nil || lost.Count != 1 {
			t.Errorf("it has given up %d: %v", lost.Count, err)
		}
	})
}
