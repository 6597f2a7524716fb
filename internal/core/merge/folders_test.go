package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug CK3.
func TestAFolderIsDeletedOnlyOnceItsLostMailIsRepairedOrGivenUp(t *testing.T) {
	lost := mailbox.ID{'y'}
	for how, settle := range map[string]func(race){
		"repaired": func(r race) { r.a.SetLost(lost, false) },
		"given up": func(r race) { r.a.Discard(lost) },
	} {
		t.Run(how, func(t *testing.T) {
			r := newRace(t)
			r.mailInWork()
			r.deliver(r.a, lost[0], "Work")
			r.a.SetLost(lost, true)
			ref, uids := r.sole("Work")
			for _, err := range []error{r.a.DeletePart("Work", ref, uids), r.a.Delete("Work")} {
				if !errors.Is(err, mailbox.ErrLostMail) {
					t.Fatalf("DELETE got %v", err)
				}
			}
			r.only(r.a, "Work")

			settle(r)
			r.must(r.a.Delete("Work"))
			r.endsWithCopies(0)
			r.workIsGone()
		})
	}
}
