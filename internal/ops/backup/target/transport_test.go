package target

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// A script answers in a bucket's place, with no network.
type script func(*http.Request) (*http.Response, error)

func (s script) RoundTrip(r *http.Request) (*http.Response, error) { return s(r) }

func scripted(t *testing.T, s script) *bucket {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1")
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "a password")
	return must.Get(openBucket("s3://mail", func(bool) (http.RoundTripper, error) { return s, nil }))(t)
}

func answer(status int, text io.Reader) (*http.Response, error) {
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(text)}, nil
}

// Bug D80. A transport may go on reading a request's body after it has returned.
func TestARetriedUploadIsWhole(t *testing.T) {
	for name, refuse := range map[string]script{
		"throttled": func(*http.Request) (*http.Response, error) {
			return answer(http.StatusServiceUnavailable, strings.NewReader("<Error><Code>SlowDown</Code></Error>"))
		},
		"cut off": func(*http.Request) (*http.Response, error) { return nil, io.ErrUnexpectedEOF },
	} {
		t.Run(name, func(t *testing.T) {
			var first io.Reader
			var stored []byte
			b := scripted(t, func(r *http.Request) (*http.Response, error) {
				if first == nil {
					first = r.Body
					must.Get(io.CopyN(io.Discard, first, 100))(t)
					return refuse(r)
				}
				n, err := first.Read(make([]byte, 100))
				if n > 0 || err == io.EOF {
					t.Errorf("the first attempt read %d bytes more, and got %v", n, err)
				}
				stored = must.Get(io.ReadAll(r.Body))(t)
				return answer(http.StatusOK, http.NoBody)
			})
			want := bytes.Repeat([]byte("mail "), 1000)
			must.Succeed(t, b.Put(t.Context(), "packs/one", want))
			if !bytes.Equal(stored, want) {
				t.Errorf("the retry sent %d bytes of %d", len(stored), len(want))
			}
		})
	}
}

// Bug D81.
func TestAnAnswerThatStallsIsGivenUp(t *testing.T) {
	b := scripted(t, func(r *http.Request) (*http.Response, error) {
		text, writer := io.Pipe()
		context.AfterFunc(r.Context(), func() { writer.CloseWithError(r.Context().Err()) })
		return answer(http.StatusOK, text)
	})
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, listErr := b.List(ctx, "packs")
		_, claimErr := b.Claim(ctx, time.Hour)
		if ctx.Err() != nil || !errors.Is(listErr, context.DeadlineExceeded) || claimErr == nil {
			t.Errorf("the caller's own limit: %v; listing: %v; claiming: %v", ctx.Err(), listErr, claimErr)
		}
	})
}

func TestALongListingIsNotGivenUp(t *testing.T) {
	const pages = 10
	page := 0
	b := scripted(t, func(*http.Request) (*http.Response, error) {
		time.Sleep(patience / 2)
		page++
		return answer(http.StatusOK, strings.NewReader(fmt.Sprintf(
			"<ListVersionsResult><IsTruncated>%v</IsTruncated><NextKeyMarker>%d</NextKeyMarker><Version><Key>%[2]d</Key></Version></ListVersionsResult>", page < pages, page)))
	})
	synctest.Test(t, func(t *testing.T) {
		objects := must.Get(b.List(t.Context(), ""))(t)
		if len(objects) != pages {
			t.Errorf("got %v", objects)
		}
	})
}
