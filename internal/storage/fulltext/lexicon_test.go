package fulltext

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

func parse(text string) *message.Message {
	return message.New(strings.NewReader(text), int64(len(text)))
}

func build(t testing.TB, texts ...string) *builder {
	b := newBuilder()
	for _, text := range texts {
		b.add(key{1}, parse(text))
	}
	return b
}

func written(t testing.TB, b *builder) []byte {
	var file bytes.Buffer
	must.Succeed(t, b.write(&file, "name"))
	return file.Bytes()
}

func open(file []byte) (*reader, error) {
	r := &reader{lexicon: new(lexicon), file: vfs.NewMemFile(file), seal: sealOf("name"), turn: backend.Unpaced}
	return r, r.readHead()
}

func lookUp(r *reader, term message.Term) ([]uint32, error) {
	found, err := r.find(term.Scopes, needlesOf(term.Folded))
	if err != nil {
		return nil, err
	}
	return found.ToArray(), nil
}

// compare fails the test if the index rules out a text that any kind of search finds. It returns how many it did rule out, and how many matched.
func compare(t *testing.T, r *reader, texts []string, pattern string) (ruledOut, matched int) {
	t.Helper()
	p := message.NewPattern(pattern)
	check := func(kind string, term message.Term, matches func(*message.Message) (bool, error)) {
		if len(needlesOf(term.Folded)) == 0 {
			return
		}
		found := must.Get(lookUp(r, term))(t)
		ruledOut += len(texts) - len(found)
		for d, text := range texts {
			if !must.Get(matches(parse(text)))(t) {
				continue
			}
			matched++
			if !slices.Contains(found, uint32(d)) {
				t.Fatalf("%s %q is ruled out for\n%.2000q", kind, pattern, text)
			}
		}
	}
	check("BODY", p.InBody(), func(m *message.Message) (bool, error) { return m.BodyContains(p) })
	check("TEXT", p.InText(), func(m *message.Message) (bool, error) { return m.TextContains(p) })
	for _, name := range []string{"SUBJECT", "FROM", "TO"} {
		check(name, p.InField(name), func(m *message.Message) (bool, error) { return m.EnvelopeContains(name, p) })
	}
	for _, name := range []string{"Subject", "from", "X-Note"} {
		check("HEADER "+name, p.InField(name), func(m *message.Message) (bool, error) { return m.HeaderContains(name, p) })
	}
	return ruledOut, matched
}

func TestNoMatchIsRuledOut(t *testing.T) {
	babel := awkward.Babel{Rand: rand.New(rand.NewPCG(1, 0))}
	var texts []string
	for range 12 {
		texts = append(texts, babel.Message(40))
	}
	patterns := []string{"ann@example", "ann(no)@", "bo@example.org", "bo @ ex", "X-Note:", "Subject: "}
	for range 400 {
		patterns = append(patterns, babel.Pattern())
	}
	// The second half comes by a merge, which leaves one out. The padding has enough words to need a guide.
	b := build(t, texts[:6]...)
	merged := must.Get(open(written(t, build(t, slices.Insert(slices.Clone(texts[6:]), 2, "\r\nforgotten")...))))(t)
	must.Succeed(t, b.absorb(merged, []bool{true, true, false, true, true, true, true}))
	b.add(key{1}, parse(babel.Message(8000)))
	file := written(t, b)
	r := must.Get(open(file))(t)
	if r.FirstBlock[1] <= fewBlocks || bytes.Contains(file, []byte("FORGOTTEN")) {
		t.Fatalf("it has a word that was left out, or too few blocks: %v", r.FirstBlock)
	}
	var ruledOut, matched int
	for _, pattern := range patterns {
		out, in := compare(t, r, texts, pattern)
		ruledOut, matched = ruledOut+out, matched+in
	}
	if all := 8 * len(texts) * len(patterns); ruledOut < all*2/3 || matched < len(patterns) {
		t.Errorf("of %d, %d were ruled out and %d matched", all, ruledOut, matched)
	}
}

func FuzzNoMatchIsRuledOut(f *testing.F) {
	for _, m := range awkward.Messages() {
		for _, at := range []int{len(m.Data) / 8, len(m.Data) / 2, max(0, len(m.Data)-12)} {
			f.Add(string(m.Data), string(m.Data[at:min(at+6, len(m.Data))]))
		}
	}
	f.Fuzz(func(t *testing.T, text, pattern string) {
		compare(t, must.Get(open(written(t, build(t, text))))(t), []string{text}, pattern)
	})
}

func TestEveryPartOfALongWordIsFound(t *testing.T) {
	var word strings.Builder
	for n := 0; word.Len() < 3*longestWord; n++ {
		fmt.Fprint(&word, n, "ж")
	}
	// Whatever the size of the parser's buffer, some word lies across its end.
	for _, padding := range []int{0, 4<<10 - 99, 16<<10 - 99, 32<<10 - 99, 64<<10 - 99} {
		r := must.Get(open(written(t, build(t, "Content-Type: text/plain; charset=utf-8\n\n"+strings.Repeat(" ", padding)+word.String()))))(t)
		letters := []rune(word.String())
		for start := range letters {
			for _, n := range []int{5, 24, 27, 600} {
				part := string(letters[start:min(start+n, len(letters))])
				if len(must.Get(lookUp(r, message.NewPattern(part).InBody()))(t)) != 1 {
					t.Fatalf("after %d spaces, %q is ruled out", padding, part)
				}
			}
		}
	}
}

func TestDamageNeverChangesAnAnswer(t *testing.T) {
	file := written(t, build(t, "Subject: pears\n\napples", "Subject: apples\n\npears", "\npineapples"))
	check := func(what string, file []byte) {
		var found []uint32
		r, err := open(file)
		if err == nil {
			found, err = lookUp(r, message.NewPattern("apple").InBody())
		}
		if !errors.Is(err, errDamaged) && !slices.Equal(found, []uint32{0, 2}) {
			t.Fatalf("%s: found %v, %v", what, found, err)
		}
	}
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		check(fmt.Sprint("bit ", bit), flipped)
	}
	for n := range file {
		check(fmt.Sprint("cut at ", n), file[:n])
		check(fmt.Sprint("zeros up to ", n), append(make([]byte, n), file[n:]...))
	}
}

func TestABodyOfEndlessWordsTakesBoundedMemoryAndIsAlwaysSearched(t *testing.T) {
	text := []byte("\n")
	for n := range 2_000_000 {
		text = fmt.Appendf(text, "%dw\n", n)
	}
	b := build(t, "\nother", string(text))
	if b.weight() > fullWeight*8/5 {
		t.Errorf("it weighs %d", b.weight())
	}
	r := must.Get(open(written(t, b)))(t)
	if found := must.Get(lookUp(r, message.NewPattern("1999999w").InBody()))(t); !slices.Equal(found, []uint32{1}) {
		t.Errorf("found %v", found)
	}
}

// It fills one lexicon from the folder that PROSE names.
func BenchmarkIndexing(b *testing.B) {
	prose, err := mail.ReadProse(os.Getenv("PROSE"))
	if err != nil {
		b.Skip("set PROSE to a folder of text")
	}
	dice, size := rand.New(rand.NewPCG(1, 1)), 0
	var texts []string
	for size < 64<<20 {
		texts = append(texts, string(prose.Message(len(texts), prose.Excerpt(dice, 32<<10))))
		size += len(texts[len(texts)-1])
	}
	b.SetBytes(int64(size))
	for b.Loop() {
		b.ReportMetric(100*float64(len(written(b, build(b, texts...))))/float64(size), "%")
	}
}
