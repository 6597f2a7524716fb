package standinhost

import (
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/standin"
)

func TestTheFileOfPairs(t *testing.T) {
	code := string(standin.CodeOf("key"))
	text := "# ours\r\n" + must.Get(Line("one", "old", 1<<20))(t) + "two " + code + " # no quota\r\n\n" + must.Get(Line("one", "new", 3<<30))(t)
	want := []standin.Pair{{Name: "one", Code: standin.CodeOf("new"), Quota: 3 << 30}, {Name: "two", Code: standin.Code(code), Quota: int64(DefaultQuota)}}
	want[0].Enrolment = strings.TrimSpace(text[strings.LastIndex(text, " "):])
	if got := must.Get(parsePairs("pairs", text))(t); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	for line, want := range map[string]string{
		code: "must have a name", "../p " + code: "no name", "p " + code[1:]: "the code", "p " + code + " lots": "no size", code + " p": "no name",
	} {
		_, err := parsePairs("pairs", "\n"+line)
		if err == nil || !strings.Contains(err.Error(), "pairs, line 2: ") || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), code[90:]) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func FuzzPairs(f *testing.F) {
	f.Add(must.Get(Line("p", "key", DefaultQuota))(f))
	f.Fuzz(func(t *testing.T, text string) {
		pairs, _ := parsePairs("pairs", text)
		for _, p := range pairs {
			if strings.ContainsAny(p.Name, "/\x00") || p.Name[0] == '.' || p.Quota < 0 || len(strings.Fields(string(p.Code))) != 1 {
				t.Fatalf("admitted %+v", p)
			}
		}
	})
}
