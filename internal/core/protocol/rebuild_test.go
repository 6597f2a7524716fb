package protocol

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Only a backup knows that a message has left INBOX. Wherever the link ends as that is handed over, the
// peer shows the message under its agreed number or not at all. It takes a new one only if it came back.
func TestAHandOverThatIsCutRenumbersNothingThatHasLeft(t *testing.T) {
	id := mailbox.ID{1}
	numbers := func(a *Account, name string) (ref mailbox.Ref, uids []mailbox.UID) {
		f, _ := a.OpenName(name)
		for _, e := range a.Entries(f, 0, mailbox.MaxUID) {
			uids = append(uids, e.UID)
		}
		return f.Ref(), uids
	}
	inbox := func(s *server) (uids []mailbox.UID) {
		s.alone(func() { _, uids = numbers(s.account, mailbox.Inbox) })
		return uids
	}
	move := func(a *Account, from, to string) {
		ref, uids := numbers(a, from)
		_, _, _ = a.Move(ref, uids, to)
		numbers(a, from)
	}
	for name, leave := range map[string]func(*Account){
		"deleted": func(a *Account) {
			ref, uids := numbers(a, mailbox.Inbox)
			_ = a.Expunge(ref, uids)
		},
		"moved": func(a *Account) { move(a, mailbox.Inbox, "Trash") },
		"back":  func(a *Account) { move(a, mailbox.Inbox, "Trash"); move(a, "Trash", mailbox.Inbox) },
	} {
		for restored := range 2 {
			for cut := range 20 {
				pair := [2]*server{newServer(0), newServer(1)}
				old, sound := pair[restored], pair[1-restored]
				old.alone(func() { _ = old.account.Deliver(id, merge.Mail{Flags: []string{mailbox.Deleted}}, "", mailbox.Quota{}) })
				exchange(pair, 100, func(int, []byte) {})
				agreed := inbox(sound)
				old.alone(func() { leave(old.account) })
				inbox(old)
				old.self.Births, sound.self.Births = merge.Births{Birth: 1, Harmful: 1}, merge.Births{PeerBirth: 1, Harmful: 1, Whole: true}

				exchange(pair, cut, func(int, []byte) {})
				if uids := inbox(sound); name != "back" && len(uids) > 0 && !slices.Equal(uids, agreed) {
					t.Errorf("%s on side %d, cut after %d: the peer shows it as %v, not %v", name, restored, cut, uids, agreed)
				}
				exchange(pair, 100, func(int, []byte) {})
				if uids := inbox(sound); old.account.Health() != merge.Sound || (len(uids) > 0) != (name == "back") || slices.Equal(uids, agreed) {
					t.Errorf("%s on side %d, cut after %d: it was %v, and ends as %v", name, restored, cut, agreed, uids)
				}
			}
		}
	}
}
