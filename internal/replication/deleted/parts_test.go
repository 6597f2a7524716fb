package deleted

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// What storePart and fetch rely on, of a part that the peer has sent.
func FuzzBinPart(f *testing.F) {
	one := []ledger.Binned{{Serial: 1}}
	f.Add(codec.Append(nil, &binPart{[]binPage{{1, one}, {2, one}}, 2}))
	f.Add(codec.Append(nil, &binPart{[]binPage{{3, one}}, 3}))
	f.Add(codec.Append(nil, &binPart{[]binPage{{2, one}, {1, nil}}, 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		const done, accounts = 1, 3
		_ = new(binsWanted).decode(data)
		var part binPart
		if codec.Decode(data, &part) != nil || !part.follows(done, accounts) {
			return
		}
		last := done - 1
		for _, page := range part.pages {
			if page.index <= last || page.index >= accounts || len(page.messages) == 0 {
				t.Errorf("%+v was taken", part)
			}
			last = page.index
		}
	})
}
