package target

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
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

// trickle gives 16 KiB a second.
type trickle struct{ io.Reader }

func (r trickle) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * time.Second / (16 << 10))
	return n, err
}

// untilDone fails once its request has ended, as a transport's readers do.
type untilDone struct {
	ctx context.Context
	io.Reader
}

func (r untilDone) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}

// Bug PR2.
func TestARequestOnASlowLineIsNotGivenUp(t *testing.T) {
	pack := make([]byte, 16<<20)
	b := scripted(t, func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodGet {
			response, err := answer(http.StatusPartialContent, untilDone{r.Context(), trickle{bytes.NewReader(pack)}})
			response.Header.Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			return response, err
		}
		if _, err := io.Copy(io.Discard, untilDone{r.Context(), trickle{r.Body}}); err != nil {
			return nil, err
		}
		return answer(http.StatusOK, http.NoBody)
	})
	synctest.Test(t, func(t *testing.T) {
		must.Succeed(t, errors.Join(b.Put(t.Context(), "packs/one", pack), b.ReadAt(t.Context(), "packs/one", make([]byte, len(pack)), 0)))
	})
}

func TestAnUploadThatStallsIsGivenUp(t *testing.T) {
	b := scripted(t, func(r *http.Request) (*http.Response, error) {
		must.Get(io.CopyN(io.Discard, r.Body, 100))(t)
		<-r.Context().Done()
		return nil, r.Context().Err()
	})
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := b.Put(t.Context(), "points/one", make([]byte, 1000))
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// Bug OS6. A proxy takes the upload at once, and answers when it has passed it on.
func TestAnUploadThatAProxyHoldsForMinutesIsSentOnce(t *testing.T) {
	scripted(t, nil) // for the environment
	synctest.Test(t, func(t *testing.T) {
		var uploads atomic.Int64
		transport := must.Get(defaultTransport(false))(t).(*http.Transport)
		transport.DisableKeepAlives = true
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			ours, proxy := net.Pipe()
			go func() {
				defer proxy.Close()
				if request, err := http.ReadRequest(bufio.NewReader(proxy)); err == nil {
					uploads.Add(1)
					_, _ = io.Copy(io.Discard, request.Body) // the client sees any failure
					time.Sleep(2 * time.Minute)
					fmt.Fprint(proxy, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				}
			}()
			return ours, nil
		}
		b := must.Get(openBucket("s3://mail", func(bool) (http.RoundTripper, error) { return transport, nil }))(t)
		if err := b.Put(t.Context(), "packs/one", make([]byte, 4<<20)); err != nil || uploads.Load() != 1 {
			t.Errorf("after %d uploads: %v", uploads.Load(), err)
		}
		time.Sleep(3 * time.Minute) // for the proxy to end
	})
}
