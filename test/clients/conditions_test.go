package clients

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug L14. `twinbox mail` drops the spaces around a header's text. So --subject ' ad ', which the operator has written to match
// only the word, also expunges "Your download" and "Road works", for good. --text keeps such spaces.
func TestAConditionKeepsItsSpaces(t *testing.T) {
	t.Parallel()
	for name, flag := range map[string]string{"control": "--text", "a header": "--subject"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := operated(t, stayLinked)
			deliver(t, p.A, "An ad for you", "Road works", "Your download")
			must.Get(twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "INBOX", flag, " ad "))(t)
			expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "Road works", "Your download")
		})
	}
}

// Bug L2. Mail clients delete a folder by renaming it to Trash/NAME. With an age for "Trash/*", its mail counts from when it
// came to that folder, years ago, and not from when the folder came to Trash. So it is all expunged in the next pass,
// and the user has none of the 30 days in which to undo the mistake. Dovecot counts from the rename.
func TestAFolderThatIsMovedToTrashKeepsItsMailForTheWholeAge(t *testing.T) {
	t.Parallel()
	const age = 8 * time.Second
	p := operated(t, stayLinked+"[autoexpunge]\n\"Trash*\" = \"8s\"\n")
	s := login(t, p.A, user)
	for _, name := range []string{"Taxes", "Play"} {
		s.do("CREATE %s", name)
		s.append(name, "", "in "+name)
	}
	time.Sleep(age + time.Second)

	began := time.Now()
	s.do("RENAME Taxes Trash/Taxes")
	s.do("SELECT Play")
	s.do("MOVE 1 Trash") // the control
	time.Sleep(3 * time.Second)
	now := converged(t, p, user)
	if time.Since(began) > age-2*time.Second {
		t.Skip("the machine is too slow for this test")
	}
	expect(t, "Trash", now["Trash"].contents(), "in Play")
	expect(t, "3 s after it came to Trash, which keeps mail for 8 s, Trash/Taxes", now["Trash/Taxes"].contents(), "in Taxes")
}
