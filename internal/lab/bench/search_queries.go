package bench

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/lab/mail"
)

type query struct {
	key, text string
	least     int      // so many messages are known to match
	answer    []string // with the index
}

type queryKind struct {
	name    string
	queries []*query
}

// textKinds says what to look for in the prose: the first group of each expression.
var textKinds = []struct {
	name, key string
	shape     *regexp.Regexp
}{
	{"word", "TEXT", regexp.MustCompile(` ([A-Za-z]{6,14}) `)},
	{"part", "BODY", regexp.MustCompile(`[A-Za-z]([a-z]{5})[a-z]`)},
	{"cyrillic", "BODY", regexp.MustCompile(` (\p{Cyrillic}{6,14}) `)},
	{"chinese", "BODY", regexp.MustCompile(`(\p{Han}{3})`)},
	{"phrase", "BODY", regexp.MustCompile(` ([a-z]{4,} [a-z]{4,}) `)}, // its words may be common, which is the index's worst case
}

// pickQueries returns n of each kind that the prose has. A text is in it at most three times, but many messages may quote each place.
func pickQueries(dice *rand.Rand, prose mail.Prose, excerpts []mail.Excerpt, n int) (kinds []*queryKind) {
	const rare, tries, reach = 3, 20_000, 200
	upper := strings.ToUpper(string(prose))
	for _, t := range textKinds {
		k := &queryKind{name: t.name}
		for try := 0; try < tries*n && len(k.queries) < n; try++ {
			e := excerpts[dice.IntN(len(excerpts))]
			from := e.Start + dice.IntN(e.End-e.Start+1)
			at := t.shape.FindStringSubmatchIndex(string(prose[from:min(from+reach, e.End)]))
			if at == nil {
				continue
			}
			start, end := from+at[2], from+at[3]
			text := string(prose[start:end])
			if len(strings.SplitN(upper, strings.ToUpper(text), rare+2)) <= rare+1 {
				k.queries = append(k.queries, &query{key: t.key, text: text, least: countCovering(excerpts, start, end)})
			}
		}
		kinds = append(kinds, k)
	}
	from, id := &queryKind{name: "from"}, &queryKind{name: "id"}
	for range n {
		from.queries = append(from.queries, &query{key: "FROM", text: mail.ProseSender(dice.IntN(len(excerpts))), least: 1})
		id.queries = append(id.queries, &query{key: "HEADER Message-ID", text: mail.ProseID(dice.IntN(len(excerpts))), least: 1})
	}
	return slices.DeleteFunc(append(kinds, from, id), func(k *queryKind) bool { return len(k.queries) == 0 })
}

func countCovering(excerpts []mail.Excerpt, start, end int) (n int) {
	for _, e := range excerpts {
		if e.Start <= start && end <= e.End {
			n++
		}
	}
	return n
}
