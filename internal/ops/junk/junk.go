// Package junk tells a spam filter, over HTTP, of mail that users move into or out of Junk.
//
// Only the side on which a move was made calls. It notes the call in a file before the move is
// made, and deletes that once the filter has been heard, so each is made at least once.
package junk

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
)

const (
	// maxWaiting bounds the files, which share a disk with the witness. Each counts for whole blocks.
	maxWaiting, blockSize = 64 << 20, 4096
	callTimeout           = 30 * time.Second
	firstPause, lastPause = 100 * time.Millisecond, time.Minute
	// maxTries is for a call that fails by itself, so that it doesn't hold up the others for ever.
	maxTries = 5
)

// Options configures a Hook. Either URL may be "".
type Options struct {
	SpamURL, HamURL string
	Dir             string // for the calls that wait; it is made when needed
	Replica         *replica.Replica
	Log             *slog.Logger
}

// Hook is safe for concurrent use.
type Hook struct {
	Options
	waiting atomic.Int64 // bytes
	wake    chan struct{}
	quiet   rate.Sometimes

	mu       sync.Mutex
	intended map[string]note // by file; see intend.go

	// These are Run's.
	begun    map[string][]*attempt // by file, the calls that have been put aside
	answered map[string]int        // by URL, how many calls have been answered
}

// note is a file: the calls for one change.
type note struct {
	Account string
	Calls   []call
}

type call struct {
	Spam    bool
	Content []byte
	Size    int64
}

// New returns a hook. Run makes its calls, those from before a restart too.
func New(o Options) *Hook {
	h := &Hook{Options: o, intended: map[string]note{}, begun: map[string][]*attempt{}, answered: map[string]int{},
		wake: make(chan struct{}, 1), quiet: rate.Sometimes{First: 10, Interval: time.Minute}}
	for _, file := range h.files() {
		if info, err := file.Info(); err == nil {
			h.waiting.Add(blocks(info.Size()))
		}
	}
	return h
}

func blocks(size int64) int64 { return (size/blockSize + 1) * blockSize }

func (h *Hook) warn(what string, err error) { h.quiet.Do(func() { h.Log.Warn(what, "error", err) }) }

// files returns the notes, oldest first.
func (h *Hook) files() (notes []fs.DirEntry) {
	all, err := os.ReadDir(h.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.warn("can't read the calls that wait for the Junk hook", err)
	}
	for _, file := range all {
		if !strings.HasPrefix(file.Name(), ".") { // it is still being written
			notes = append(notes, file)
		}
	}
	return notes
}

// verdict returns what a deed says of a message. To throw junk away says nothing.
func verdict(d mailbox.Deed) (spam, says bool) {
	const junk, trash = `\Junk`, `\Trash`
	if d.Verb == mailbox.Added && d.Origin != (mailbox.Place{}) {
		d.From = d.Origin
	} else if d.Verb != mailbox.Moved && d.Verb != mailbox.Copied {
		return false, false
	}
	if d.From.Use != junk {
		return true, d.To.Use == junk
	}
	return false, d.To.Use != junk && d.To.Use != trash
}

func (h *Hook) url(spam bool) string {
	if spam {
		return h.SpamURL
	}
	return h.HamURL
}

func (h *Hook) noteOf(account auth.Account, deeds []mailbox.Deed) note {
	n := note{Account: account.Name}
	for _, d := range deeds {
		if spam, says := verdict(d); says && h.url(spam) != "" {
			n.Calls = append(n.Calls, call{spam, d.Content[:], d.Size})
		}
	}
	return n
}

// Did returns once the calls that some deeds need are on disk. A failure doesn't stop the user's command.
func (h *Hook) Did(account auth.Account, deeds []mailbox.Deed) {
	n := h.noteOf(account, deeds)
	if len(n.Calls) == 0 {
		return
	}
	defer h.wakeUp()
	if h.fulfil(n) {
		return
	}
	if err := h.save(newName(), n); err != nil {
		h.warn("the Junk hook won't hear of a move", err)
	}
}

func (h *Hook) wakeUp() {
	select {
	case h.wake <- struct{}{}:
	default:
	}
}

func newName() string { return fmt.Sprintf("%019d-%s", time.Now().UnixNano(), rand.Text()[:10]) }

func (h *Hook) save(name string, n note) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	size := blocks(int64(len(text)))
	if h.waiting.Add(size) > maxWaiting {
		err = fmt.Errorf("too many calls wait in %s", h.Dir)
	} else if err = os.MkdirAll(h.Dir, 0o700); err == nil {
		err = auth.Replace(filepath.Join(h.Dir, name), string(text), nil)
	}
	if err != nil {
		h.waiting.Add(-size)
	}
	return err
}

func (h *Hook) post(ctx context.Context, account string, c call, key string) error {
	message, err := h.read(ctx, c)
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"message/rfc822"}, "Deliver-To": {account}, "Idempotency-Key": {key}}
	response, err := ask(ctx, http.MethodPost, h.url(c.Spam), header, message)
	switch {
	case err != nil:
		// If the filter answers without the message, or has ended since it took the call, that may be what it hangs or dies on.
		probe, silent := ask(ctx, http.MethodHead, h.url(c.Spam), http.Header{}, nil)
		died := errors.Is(silent, syscall.ECONNREFUSED) && !errors.Is(err, syscall.ECONNREFUSED)
		if !died && (silent != nil || saysAway(probe)) {
			return fmt.Errorf("%w: %w", errAway, err)
		}
		return fmt.Errorf("%w: %w", errUnanswered, err)
	case saysAway(response):
		return fmt.Errorf("%w: %s", errAway, response.Status)
	case response.StatusCode/100 == 4: // rspamd says 404 of a message that it has learned already
		h.warn("the Junk hook has declined a message", errors.New(response.Status))
	case response.StatusCode/100 != 2:
		return errors.New(response.Status)
	}
	return nil
}

func saysAway(r *http.Response) bool {
	return slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusRequestTimeout, http.StatusTooManyRequests,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, r.StatusCode)
}

// ask returns a response without its body.
func ask(ctx context.Context, method, address string, header http.Header, body []byte) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := client.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return nil, failed.Err // without the URL, which may have a password
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection is used again
	return response, nil
}

// client sends mail only where it is told to: through no proxy, and after no redirect.
var client = &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// read finds a message even after it has been deleted, until its space is collected.
// Its bytes may be on the peer's disk only, as while this side catches up.
func (h *Hook) read(ctx context.Context, c call) ([]byte, error) {
	var id mailbox.ContentID
	copy(id[:], c.Content)
	body, err := h.Replica.Read(ctx, id)
	if errors.Is(err, replica.ErrApart) && h.Replica.Unused(id) { // the later calls must not wait for a peer that has dropped it too
		return nil, errors.New("the message has been deleted, and is no longer on this disk")
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.NewSectionReader(body, 0, c.Size))
}
