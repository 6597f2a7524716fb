package node_test

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// importOne brings a source's INBOX with one message to side a, as the importer does.
func (r *rig) importOne(ctx context.Context, account string, validity uint32) error {
	text := []byte("old mail\n")
	var request, record bytes.Buffer
	r.must(gob.NewEncoder(&record).Encode(struct {
		Account string
		merge.Import
	}{account, merge.Import{Name: mailbox.Inbox, Validity: validity, HighWater: mailbox.HighWater{Next: 2}, From: 1, Through: 2,
		Entries: []mailbox.Entry{{UID: 1, Content: bodytest.ID(text), Size: int64(len(text))}}}}))
	w := tar.NewWriter(&request)
	item := func(name string, data []byte) {
		r.must(w.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))}))
		_, err := w.Write(data)
		r.must(err)
	}
	item("message", text)
	item(".record", record.Bytes())
	item(".end", nil)
	r.must(w.Close())

	var mux transfer.Mux
	transfer.ServeMail(&mux, r.sides[a].Replica, auth.New(anybody{}))
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, transfer.Prefix+"import", &request))
	for items := tar.NewReader(answer.Body); ; {
		item, err := items.Next()
		if err != nil {
			return err
		}
		if item.Name == ".end" {
			if refusal, _ := io.ReadAll(items); len(refusal) > 0 {
				return errors.New(string(refusal))
			}
			return nil
		}
	}
}

// The link ends at any moment of a folder's first batch. Home shows new mail alone, and loses its disk. The import is run again.
func TestBugE11AnImportThatIsRunAgainGivesNoUIDOfALostDiskToOtherMail(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const validity, roundTrip = 123456, 100 * time.Millisecond
	for lasts := roundTrip / 4; lasts < 6*roundTrip; lasts += roundTrip / 2 {
		story(t, func(r *rig) {
			account, shown := accountAt(a), map[string]string{}
			look := func(side int) {
				v, err := r.look(side, account)
				r.must(err)
				for _, m := range v.messages {
					number := fmt.Sprint(v.Validity, "/", m.UID)
					if was, seen := shown[number]; seen && was != m.text {
						r.t.Fatalf("after a cut at %v, %s has named %q and %q", lasts, number, nameOf(was), nameOf(m.text))
					}
					shown[number] = m.text
				}
			}
			r.wire.setRoundTrip(roundTrip)
			r.pair()
			var importing sync.WaitGroup
			importing.Go(func() { _ = r.importOne(r.t.Context(), account, validity) }) // it may fail
			time.Sleep(lasts)
			r.part()
			importing.Wait()
			r.must(r.send(a, account, "lost", 10))
			look(a)

			r.stop(a)
			r.wire.repair()
			r.renew(a)
			r.must(r.importOne(r.t.Context(), account, validity))
			r.must(r.send(a, account, "later", 10))
			look(a)
			look(b)
		})
	}
}
