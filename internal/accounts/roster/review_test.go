package roster

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// BenchmarkStart is what a start spends on 100,000 accounts that it knew already.
func BenchmarkStart(b *testing.B) {
	files := Files{Accounts: filepath.Join(b.TempDir(), "passwd"), Memory: filepath.Join(b.TempDir(), "witness")}
	var text strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&text, "user%d@example.test:{PLAIN}secret\n", i)
	}
	if err := os.WriteFile(files.Accounts, []byte(text.String()), 0o600); err != nil {
		b.Fatal(err)
	}
	start := func() {
		r, err := Open(files, slog.New(slog.DiscardHandler))
		if err != nil {
			b.Fatal(err)
		}
		r.Prepare()
	}
	start()
	for b.Loop() {
		start()
	}
}
