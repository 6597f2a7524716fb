package bench

import (
	"slices"
	"testing"
)

func FuzzWays(f *testing.F) {
	f.Add("h2/h5/198.18.1.14/469537254,h4/h7/mail7.example.org/1")
	f.Fuzz(func(t *testing.T, text string) {
		var read, again ways
		if read.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := again.UnmarshalText([]byte(read.String())); err != nil || !slices.Equal(read, again) {
			t.Errorf("%q is read as %v, and that as %v (%v)", text, read, again, err)
		}
	})
}
