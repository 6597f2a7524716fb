// Package mail makes the lab's messages. A message is a pure function of a
// seed and a token, so a run can check millions of them, byte for byte,
// without keeping any.
package mail

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
)

// MeanSize is the mean size of the mail that we design for (journal/main-job.md).
const MeanSize = 32 << 10

// Sender is the envelope sender of the lab's mail.
const Sender = "lab@sender.test"

const (
	// sigma puts the median at half the mean and the 99th percentile at eight times it.
	sigma = 1.2
	// maxOverMean cuts off the distribution's tail, about one message in ten million.
	maxOverMean = 256
	// A message above attachAbove has a few kilobytes of text, and an attachment for the rest.
	attachAbove = 12 << 10
	idHeader    = "Message-ID: <"
)

// A Token names one message of a Source. Callers choose them; any value will do.
type Token uint64

// A Source makes one run's messages. It is safe for concurrent use.
type Source struct {
	seed     uint64
	mean     float64
	prose    *prose
	alphabet *base64Pairs
	scratch  sync.Pool
}

// NewSource returns a source whose sizes are log-normal with the given mean.
// No message is shorter than its header, about 250 bytes.
func NewSource(seed uint64, mean int) *Source {
	s := &Source{seed: seed, mean: float64(mean), prose: newProse(seed), alphabet: newBase64Pairs()}
	s.scratch.New = func() any { return new([]byte) }
	return s
}

// Append appends message t to dst. Every line ends in CRLF.
func (s *Source) Append(dst []byte, t Token) []byte {
	r := stream(s.seed)
	r = stream(r.next() ^ uint64(t))
	r = stream(r.next())
	factor := math.Exp(sigma*rand.New(&r).NormFloat64() - sigma*sigma/2)
	size := int(s.mean * min(factor, maxOverMean))
	end := len(dst) + size
	dst = slices.Grow(dst, size+1024)

	dst = fmt.Appendf(dst, "%s%d.%x@sender.test>\r\nFrom: <writer%d@sender.test>\r\nTo: <readers@example.test>\r\n"+
		"Date: %d Mar 2026 %02d:%02d:00 +0000\r\nMIME-Version: 1.0\r\nSubject: ",
		idHeader, t, s.seed, r.next()%100_000, 1+r.next()%28, r.next()%24, r.next()%60)
	dst = s.prose.appendLine(dst, &r, 30)
	if size <= attachAbove {
		dst = append(dst, "Content-Type: text/plain\r\n\r\n"...)
		return s.prose.appendText(dst, &r, end)
	}
	boundary := r.next()
	dst = fmt.Appendf(dst, "Content-Type: multipart/mixed; boundary=b%[1]x\r\n\r\n--b%[1]x\r\nContent-Type: text/plain\r\n\r\n", boundary)
	dst = s.prose.appendText(dst, &r, len(dst)+1024+int(r.next()%(8<<10)))
	dst = fmt.Appendf(dst, "--b%x\r\nContent-Type: application/octet-stream\r\nContent-Transfer-Encoding: base64\r\n"+
		"Content-Disposition: attachment; filename=scan%d.bin\r\n\r\n", boundary, r.next()%10_000)
	dst = s.alphabet.appendLines(dst, &r, end)
	return fmt.Appendf(dst, "--b%x--\r\n", boundary)
}

// Message returns message t.
func (s *Source) Message(t Token) []byte { return s.Append(nil, t) }

// TokenOf finds the token in a message, or in just its Message-ID header.
func TokenOf(header []byte) (Token, bool) {
	_, id, _ := bytes.Cut(header, []byte(idHeader))
	digits, _, _ := bytes.Cut(id, []byte("."))
	t, err := strconv.ParseUint(string(digits), 10, 64)
	return Token(t), err == nil
}

// Check returns the token of a message that a server gave back, and an error
// unless it is exactly that message. A server may put trace headers in front
// (RFC 5321, section 4.4), and nothing else.
func (s *Source) Check(stored []byte) (Token, error) {
	t, ok := TokenOf(stored)
	if !ok {
		return 0, errors.New("a message that the lab never sent")
	}
	buf := s.scratch.Get().(*[]byte)
	defer s.scratch.Put(buf)
	*buf = s.Append((*buf)[:0], t)
	added, ok := bytes.CutSuffix(stored, *buf)
	if !ok {
		return t, fmt.Errorf("message %d has changed: %d bytes were sent, and %d came back", t, len(*buf), len(stored))
	}
	for line := range bytes.Lines(added) {
		if len(line) <= 2 || !bytes.HasSuffix(line, []byte("\r\n")) {
			return t, fmt.Errorf("message %d has gained more than headers: %q", t, added)
		}
	}
	return t, nil
}

// A stream is SplitMix64, which costs nothing to seed for each message.
type stream uint64

func (s *stream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Uint64 makes a stream a rand.Source.
func (s *stream) Uint64() uint64 { return s.next() }
