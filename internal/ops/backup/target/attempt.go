package target

import (
	"io"
	"net/http"
	"sync"
)

// attempts ends a request's reading of its body when its answer is closed. A bucket that throttles answers before it has
// read all, and net/http then goes on reading. But minio-go rewinds the same reader for its retry, so each would get a part.
type attempts struct{ http.RoundTripper }

func (a attempts) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return a.RoundTripper.RoundTrip(request)
	}
	body := &lentBody{Closer: request.Body, from: watchedReader{request.Context(), request.Body}}
	request = request.Clone(request.Context())
	request.Body = body
	response, err := a.RoundTripper.RoundTrip(request)
	if err != nil {
		body.takeBack()
		return nil, err
	}
	response.Body = answerBody{response.Body, body}
	return response, nil
}

type lentBody struct {
	io.Closer
	mu   sync.Mutex
	from io.Reader // nil once it has been taken back
}

func (b *lentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from == nil {
		return 0, http.ErrBodyReadAfterClose // an EOF would pass a part off as the whole
	}
	return b.from.Read(p)
}

func (b *lentBody) takeBack() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.from = nil
}

type answerBody struct {
	io.ReadCloser
	request *lentBody
}

func (b answerBody) Close() error {
	b.request.takeBack()
	return b.ReadCloser.Close()
}
