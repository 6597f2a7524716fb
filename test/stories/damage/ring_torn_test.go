package damage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// save is an APPEND at b.
func save(r *rig.Rig, account, name string) {
	text := name + "\n"
	r.Note(account, name, func(f *rig.Fate) { f.Text, f.Kept, r.Texts[bodytest.ID([]byte(text))] = text, true, text })
	h := r.Sides[b].Open(account)
	defer h.Close()
	body := must.Get(r.Sides[b].Receive(r.T.Context(), strings.NewReader(text)))(r.T)
	defer body.Release()
	must.Get(h.Append(r.T.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body, Date: time.Now()}))(r.T)
}

// wantOneMessageForEachUID compares all that clients have seen, and not only with the end.
func wantOneMessageForEachUID(r *rig.Rig, account string) {
	named := map[string]mailbox.ID{}
	for _, v := range r.Views[account] {
		for _, m := range v.Listed {
			uid := fmt.Sprint(v.Validity, ":", m.UID)
			if earlier, shown := named[uid]; shown && earlier != m.Message {
				r.T.Errorf("UID %s has named two messages", uid)
			}
			named[uid] = m.Message
		}
	}
}

// Bug RN6.
func TestWhatIsDoneOnASideThatHasDroppedADamagedFrameCounts(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(r *rig.Rig, account string){
		"a look":     func(*rig.Rig, string) {},
		"an APPEND":  func(r *rig.Rig, account string) { save(r, account, "draft") },
		"a deletion": func(r *rig.Rig, account string) { r.Must(r.Mark(b, account, "first", mailbox.Deleted)) },
		"a retry":    func(r *rig.Rig, account string) { r.Must(r.Send(b, account, "last", 5000)) },
		"mail to both": func(r *rig.Rig, account string) {
			for side := range 2 {
				r.Must(r.Send(side, account, fmt.Sprint("to ", side), 5000))
				r.Must(r.Read(side, account))
			}
		},
		"another power cut": func(r *rig.Rig, account string) {
			r.Must(r.Send(b, account, "next", 5000))
			r.Must(r.Read(b, account))
			r.Restart(b, kill(r, 0))
		},
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			f := cutBoth(r, a, account)
			f.ruin(r, f.body)
			r.Restart(b, f.image)
			r.ReadWhatIsLeft(b, account) // if a later sync has kept the commits, only the body is gone
			meanwhile(r, account)
			r.Must(r.Read(b, account))
			r.Wire.Repair()
			r.Converge()
			wantOneMessageForEachUID(r, account)
			if len(r.Sides[a].Status().Quarantines) > 0 && name != "a deletion" { // an old disk's leaves a copy there
				r.T.Error("mail is in quarantine")
			}
		})
	}
}

// Bug RN6.
func TestASideWhoseLastFrameHasChangedDoesNotGoBackWhileItIsAlone(t *testing.T) {
	t.Parallel()
	for _, inBody := range []bool{true, false} {
		rig.AtEachHome(t, fmt.Sprint("in the body ", inBody), func(r *rig.Rig, account string) {
			f := cutBoth(r, a, account)
			before, birth := r.Views[account][len(r.Views[account])-1], r.Sides[a].Disk().PeerBirth
			f.flip(r, map[bool]int{true: f.body, false: f.commits}[inBody])
			r.Restart(b, f.image)
			r.Must(r.Read(b, account))
			if now := must.Get(r.List(b, account))(r.T); now.Next < before.Next || now.ModSeq < before.ModSeq || len(now.Listed) != len(before.Listed) {
				r.T.Errorf("it has gone back from %+v to %+v", before.Status, now.Status)
			}
			if serveApart(r, account); r.Sides[b].Disk().Birth != birth {
				r.T.Error("it has been rebuilt")
			}
		})
	}
}

// Bug RN6.
func TestASideThatHasDroppedAFrameUsesNoModSeqAgain(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		f := cutBoth(r, a, account)
		before := r.Views[account][len(r.Views[account])-1]
		f.ruin(r, f.commits)
		r.Restart(b, f.image)
		now := must.Get(r.List(b, account))(r.T)
		dropped := r.Sides[b].Disk().Torn.Epoch != 0
		if now.ModSeq < before.ModSeq || dropped && now.Listed[0].ModSeq <= before.ModSeq {
			r.T.Errorf("a client that has seen %+v would not read the flags of %+v", before.Status, now)
		}
		serveApart(r, account)
	})
}

// Bug RN6.
func TestASideWhoseLastFrameIsRuinedKeepsItsUIDNextWhileItIsAlone(t *testing.T) {
	if isolate.KnownBug(t, "RN6", `it has gone back`) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		account := rig.AccountAt(a)
		f := cutBoth(r, a, account)
		before := r.Views[account][len(r.Views[account])-1]
		f.ruin(r, f.body)
		r.Restart(b, f.image)
		if now, err := r.List(b, account); err == nil && now.Next < before.Next {
			r.T.Errorf("it has gone back from %+v to %+v", before.Status, now.Status)
		}
	})
}

func TestAFrameThatIsOnlyTornCostsNoRebuild(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		r.Must(r.Send(b, account, "first", 5000))
		r.Settle()
		time.Sleep(11 * time.Second)
		birth := r.Sides[b].Disk().Birth
		var f lastFrame
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, rig.Ring) && f.image == nil {
				r.Wire.Cut()
				f.image = kill(r, 100)
			}
			return nil
		})
		if r.Send(b, account, "last", 5000) == nil {
			r.T.Fatal("the MTA was answered")
		}
		f = findLastFrame(r, f.image, account)
		f.ruin(r, f.body)
		r.Restart(b, f.image)
		if r.Sides[b].Disk().Torn.Epoch == 0 {
			r.T.Fatal("no frame was dropped")
		}
		r.Must(r.Send(b, account, "last", 5000))
		serveApart(r, account)
		if d := r.Sides[b].Disk(); d.Birth != birth || d.Torn.Epoch != 0 {
			r.T.Errorf("its birth has gone from %d to %d, and it remembers %v", birth, d.Birth, d.Torn)
		}
	})
}
