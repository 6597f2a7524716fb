package clients

import (
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A merge is what is done to an account's folders before a cut, and then on each side.
// Steps are IMAP commands, or "PUT folder subject" to add a message.
type merge struct {
	name, before, a, b string
	// want gives each message that must survive, and a pattern for the name of its folder.
	want map[string]string
	// apart names two messages that must end in different folders.
	apart [2]string
}

func merges() []merge {
	const two = "CREATE x; PUT x 1; CREATE y; PUT y 2"
	return []merge{
		{name: "create against create", a: "CREATE x; PUT x 1", b: "CREATE x; PUT x 2",
			want: map[string]string{"1": "x", "2": "x"}},
		{name: "two new folders, renamed differently", a: "CREATE new; PUT new 1; RENAME new taxes", b: "CREATE new; PUT new 2; RENAME new holiday",
			want: map[string]string{"1": "taxes", "2": "holiday"}},
		{name: "delete against a move out", before: "CREATE x; PUT x 1; PUT x 2", a: "DELETE x", b: "SELECT x; MOVE 1 INBOX",
			want: map[string]string{"1": "INBOX"}},
		{name: "delete against new mail", before: "CREATE x; PUT x 1", a: "DELETE x", b: "PUT x 2",
			want: map[string]string{"2": "x"}},
		{name: "rename against new mail", before: "CREATE x; PUT x 1", a: "RENAME x y", b: "PUT x 2",
			want: map[string]string{"1": "y", "2": "y"}},
		{name: "rename against rename", before: "CREATE x; PUT x 1", a: "RENAME x y; PUT y 2", b: "RENAME x z; PUT z 3",
			want: map[string]string{"1": "z", "2": "z", "3": "z"}},
		{name: "rename against delete", before: "CREATE x; PUT x 1", a: "RENAME x y; PUT y 2", b: "DELETE x", // Bug K280.
			want: map[string]string{"1": "y", "2": "y"}},
		{name: "two renames to one name", before: two, a: "RENAME x z", b: "RENAME y z",
			want: map[string]string{"1": "z.*", "2": "z.*"}, apart: [2]string{"1", "2"}},
		{name: "a swap against new mail", before: two, a: "RENAME x t; RENAME y x; RENAME t y", b: "PUT x 3; PUT y 4",
			want: map[string]string{"1": "y", "3": "y", "2": "x", "4": "x"}},
		{name: "a cycle of names", before: two + "; CREATE z; PUT z 3", a: "RENAME x t; RENAME z x; RENAME y z; RENAME t y", b: "PUT z 4",
			want: map[string]string{"1": "y", "2": "z", "3": "x", "4": "x"}},
		{name: "each into the other", before: two, a: "RENAME x y/x", b: "RENAME y x/y",
			want: map[string]string{"1": "(.*/)?x", "2": "(.*/)?y"}, apart: [2]string{"1", "2"}},
		{name: "a parent renamed against a new child", before: "CREATE x; CREATE x/c; PUT x/c 1", a: "RENAME x y", b: "CREATE x/d; PUT x/d 2; PUT x/c 3",
			want: map[string]string{"1": "y/c", "2": "[xy]/d", "3": "y/c"}},
		{name: "a parent deleted against a new child", before: "CREATE x; PUT x 1", a: "DELETE x", b: "CREATE x/c; PUT x/c 2",
			want: map[string]string{"2": "x/c"}},
		{name: "delete and re-create against new mail", before: "CREATE x; PUT x 1", a: "DELETE x; CREATE x; PUT x 2", b: "PUT x 3",
			want: map[string]string{"2": "x.*", "3": "x.*"}},
		{name: "delete and re-create on both", before: "CREATE x; PUT x 1", a: "DELETE x; CREATE x; PUT x 2", b: "DELETE x; CREATE x; PUT x 3",
			want: map[string]string{"2": "x", "3": "x"}},
	}
}

func perform(t *testing.T, s *pair.Server, name, steps string) {
	t.Helper()
	c := login(t, s, name)
	for step := range strings.SplitSeq(steps, "; ") {
		if words := strings.Fields(step); len(words) == 3 && words[0] == "PUT" {
			must.Get(c.Append(words[1], "", letter(words[2])))(t)
		} else if step != "" {
			c.do("%s", step)
		}
	}
}

func TestFolderChangesMadeApartMerge(t *testing.T) {
	t.Parallel()
	merges := merges()
	p := pairtest.Start(t, pair.Options{Users: len(merges)})
	for i, m := range merges {
		perform(t, p.A, pair.User(i), m.before)
		converged(t, p, pair.User(i))
	}
	pairtest.Part(t, p)
	seen := make([][]map[string]folder, len(merges))
	for i, m := range merges {
		for side, steps := range []string{m.a, m.b} {
			perform(t, p.Servers()[side], pair.User(i), steps)
			seen[i] = append(seen[i], must.Get(survey(p.Servers()[side], pair.User(i)))(t))
		}
	}
	p.Wire.Heal()
	for i, m := range merges {
		t.Run(m.name, func(t *testing.T) {
			folders := converged(t, p, pair.User(i))
			m.verify(t, folders)
			for _, earlier := range seen[i] {
				verifyNumbers(t, earlier, folders)
			}
		})
	}
}

func (m merge) verify(t *testing.T, folders map[string]folder) {
	where := map[string]string{}
	for name, f := range folders {
		for _, subject := range f.contents() {
			if !regexp.MustCompile("^("+m.want[subject]+")$").MatchString(name) || where[subject] != "" {
				t.Errorf("message %s should not be in %s: %v", subject, name, folders)
			}
			where[subject] = name
		}
	}
	if len(where) < len(m.want) {
		t.Errorf("mail was lost: got %v, want %v", where, m.want)
	}
	if first := where[m.apart[0]]; first != "" && first == where[m.apart[1]] {
		t.Errorf("two folders became one: %v", where)
	}
}

// verifyNumbers checks that a client that cached each folder by name is not misled.
func verifyNumbers(t *testing.T, earlier, later map[string]folder) {
	for name, now := range later {
		then := earlier[name]
		if now.UIDValidity < then.UIDValidity {
			t.Errorf("the UIDVALIDITY of %s fell from %d to %d", name, then.UIDValidity, now.UIDValidity)
		}
		for uid, m := range now.Mail {
			if now.UIDValidity == then.UIDValidity && uid < then.UIDNext && then.Mail[uid].Subject != m.Subject {
				t.Errorf("%s: UID %d was %v, and is %v", name, uid, then.Mail[uid], m)
			}
		}
	}
}
