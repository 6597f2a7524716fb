package message_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/mail/message"
)

// flaky fails one read, after half of its bytes.
type flaky struct {
	io.ReaderAt
	reads, failing int
	err            error
}

func (f *flaky) ReadAt(p []byte, offset int64) (int, error) {
	if f.reads++; f.reads == f.failing {
		n, _ := f.ReaderAt.ReadAt(p[:len(p)/2], offset)
		return n, f.err
	}
	return f.ReaderAt.ReadAt(p, offset)
}

func whole(c message.Content, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return io.ReadAll(c.Reader())
}

// Answers are kept as summaries, and filters act on them. So a failed read must never pass for the end of a message.
func TestAFailedReadChangesNoAnswer(t *testing.T) {
	t.Parallel()
	last := message.NewPattern("omega")
	questions := map[string]func(*message.Message) (any, error){
		"structure": func(m *message.Message) (any, error) { return m.Structure() },
		"envelope":  func(m *message.Message) (any, error) { return m.Envelope() },
		"preview":   func(m *message.Message) (any, error) { return m.Preview() },
		"keys":      func(m *message.Message) (any, error) { return m.Keys() },
		"listed":    func(m *message.Message) (any, error) { return m.ListedFields(1 << 20) },
		"searched":  func(m *message.Message) (any, error) { return m.SearchText(1 << 20) },
		"day":       func(m *message.Message) (any, error) { return m.SentDay() },
		"text":      func(m *message.Message) (any, error) { return m.TextContains(last) },
		"subject":   func(m *message.Message) (any, error) { return m.EnvelopeContains("Subject", last) },
		"binary":    func(m *message.Message) (any, error) { return whole(m.Binary(nil)) },
		"binary 1":  func(m *message.Message) (any, error) { return whole(m.Binary([]int{1})) },
		"body":      func(m *message.Message) (any, error) { return whole(m.Section(message.Section{Piece: message.Text})) },
		"part":      func(m *message.Message) (any, error) { return whole(m.Section(message.Section{Path: []int{1}})) },
		"some fields": func(m *message.Message) (any, error) {
			return whole(m.Section(message.Section{Piece: message.HeaderFieldsNot, Fields: []string{"TO"}}))
		},
		"fields": func(m *message.Message) (any, error) {
			fields, err := m.Fields()
			return fields.Len(), err
		},
		"contents": func(m *message.Message) (_ any, failure error) {
			var all bytes.Buffer
			err := m.Contents(func(*message.Part) bool { return true }, func(_ *message.Part, r io.Reader) bool {
				_, failure = all.ReadFrom(r)
				return failure == nil
			})
			return all.String(), errors.Join(err, failure)
		},
	}
	long := strings.Repeat("X-Padding: some\r\n", 600) + "Subject: omega\r\nDate: 1 Jan 2020 00:00 +0000\r\nMIME-Version: 1.0\r\n"
	text := strings.Repeat(" ", 150<<10) + "caf\xe9 omega"
	corpus := [][]byte{
		[]byte(long + "Content-Type: text/html; charset=iso-8859-1\r\nContent-Transfer-Encoding: base64\r\n\r\n" + base64.StdEncoding.EncodeToString([]byte(text))),
		[]byte(long + "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + long + "\r\n" + text + "\r\n--b\r\nContent-Type: message/rfc822\r\n\r\n" + long + "\r\n--b--\r\n"),
	}
	for _, m := range awkward.Messages() {
		corpus = append(corpus, m.Data)
	}
	for i, data := range corpus {
		for name, ask := range questions {
			answer := func(r *flaky) (string, error) {
				r.ReaderAt = bytes.NewReader(data)
				got, err := ask(message.New(r, int64(len(data))))
				text, _ := json.Marshal(got)
				return string(text), err
			}
			sound := new(flaky)
			want, _ := answer(sound)
			for n := range min(sound.reads, 20) {
				for _, fault := range []error{errors.New("the disk has failed"), io.EOF} {
					if got, err := answer(&flaky{failing: n + 1, err: fault}); err == nil && got != want {
						t.Errorf("message %d, %s: after %q in read %d it is %.100s", i, name, fault, n+1, fmt.Sprint(got))
					}
				}
			}
		}
	}
}
