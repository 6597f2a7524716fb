package backup

import (
	"net/http"
	"time"
)

const (
	stalledAfter = 5 * time.Minute
	leastRead    = 1 << 20 // bytes, in that time
)

// Impatient gives up on a caller that has stopped reading. While a copy is being sent, the space of deleted mail
// or of old metadata isn't freed, and a backup keeps all others out.
func Impatient(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { h.ServeHTTP(impatientWriter{w}, r) })
}

type impatientWriter struct{ http.ResponseWriter }

// Unwrap is for http.ResponseController.
func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w impatientWriter) Write(p []byte) (written int, err error) {
	control := http.NewResponseController(w.ResponseWriter)
	for written < len(p) {
		if err := control.SetWriteDeadline(time.Now().Add(stalledAfter)); err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(p[written:min(len(p), written+leastRead)])
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, control.SetWriteDeadline(time.Time{}) // the server may take any time over the next
}
