package lastlogin

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// answeredBy has a book download the answers of ask.
func answeredBy(b *Book, ask func(context.Context, question) (answer, error)) {
	b.peer.ask, b.peer.download = ask, answerAll(ask)
}

func TestOnlyNewsCrossesTheLink(t *testing.T) {
	a, b := Open("", slog.Default()), Open("", slog.Default())
	fetches := func(to, from *Book, want int) {
		t.Helper()
		crossed := 0
		answeredBy(to, func(ctx context.Context, q question) (answer, error) {
			said, err := from.answer(ctx, q)
			crossed += len(said.Times)
			return said, err
		})
		must.Succeed(t, to.Hear(t.Context(), ""))
		if crossed != want {
			t.Errorf("%d accounts crossed, want %d", crossed, want)
		}
	}
	fetches(a, b, 0)
	const accounts = 2*perLook + 1
	for i := range accounts {
		a.Put(fmt.Sprint(i), Times{5, 5})
	}
	fetches(b, a, accounts)
	fetches(a, b, 0)
	last := fmt.Sprint(accounts - 1)
	a.Put(last, Times{4, 6})
	fetches(b, a, 1)
	if got := b.Get(last); got != (Times{5, 6}) {
		t.Errorf("got %v", got)
	}
	fetches(Open("", slog.Default()), b, accounts) // as side a does on a new disk
}

// Bug RJ4.
func TestANewBookIsUnfilledUntilItHasSavedThePeers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "logins")
	fresh, old := Open(path, slog.Default()), Open("", slog.Default())
	for i := range 2 * perAnswer {
		old.Put(fmt.Sprint(i), Times{5})
	}
	asked := 0
	answeredBy(fresh, func(ctx context.Context, q question) (answer, error) {
		asked++
		if !fresh.Unfilled() {
			t.Errorf("it counts as filled before answer %d", asked)
		}
		if asked == 2 {
			return answer{}, io.EOF
		}
		return old.answer(ctx, q)
	})
	fresh.fill(t.Context(), func(context.Context) error { return nil })
	for _, b := range []*Book{fresh, Open(path, slog.Default())} {
		if got := b.Get(fmt.Sprint(perAnswer)); b.Unfilled() || got != (Times{5}) {
			t.Errorf("it has %v, and is unfilled: %v", got, b.Unfilled())
		}
	}
}

func BenchmarkNote(b *testing.B) {
	book, keys := Open("", slog.Default()), make([]string, 19_000)
	for i := range keys {
		keys[i] = fmt.Sprintf("user%d@example.org", i)
	}
	for i := 0; b.Loop(); i++ {
		book.Note(keys[i%len(keys)], auth.IMAP)
	}
}
