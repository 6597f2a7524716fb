// Package transfer carries mail through a server's admin port, in either direction.
//
// A request and its answer are each a tar stream of one record and any number of files.
// Their last item says whether the sender got to its end, so a stream that breaks off is never taken as whole.
package transfer

import (
	"archive/tar"
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
)

// The names of the items that are not files.
const (
	recordItem = ".record"
	annexItem  = ".annex"
	endItem    = ".end" // empty, or the text of an error
)

const (
	bufferSize  = 64 << 10
	maxErrorLen = 4 << 10
	// maxUnchecked is for a record that is decoded before its sender is let in. That can take a hundred times its size.
	maxUnchecked = 64 << 10
)

// Refusal is the error with which the other end gave up.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Is lets the errors that callers tell apart keep their identity across the wire.
func (r Refusal) Is(target error) bool { return string(r) == target.Error() }

// Writer writes a stream.
type Writer struct {
	buffer *bufio.Writer
	tar    *tar.Writer
}

// write runs fill, and ends the stream with its outcome.
func write(to io.Writer, fill func(*Writer) error) error {
	w := &Writer{buffer: bufio.NewWriterSize(to, bufferSize)}
	w.tar = tar.NewWriter(w.buffer)
	var outcome []byte
	err := fill(w)
	if err != nil {
		outcome = []byte(err.Error())
	}
	if end := w.item(endItem, outcome); end != nil && err == nil {
		return end
	}
	if end := errors.Join(w.tar.Flush(), w.buffer.Flush()); err == nil {
		return end
	}
	return err
}

func (w *Writer) item(name string, data []byte) error {
	return w.File(name, int64(len(data)), bytes.NewReader(data))
}

// Record writes the stream's record.
func (w *Writer) Record(record any) error { return w.encode(recordItem, record) }

// Annex follows a record that is to be checked, with what is too large for that.
func (w *Writer) Annex(annex any) error { return w.encode(annexItem, annex) }

func (w *Writer) encode(name string, record any) error {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(record); err != nil {
		return err
	}
	return w.item(name, data.Bytes())
}

// File writes a file, or a message's bytes.
func (w *Writer) File(name string, size int64, from io.Reader) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Size: size}); err != nil {
		return err
	}
	_, err := io.CopyN(w.tar, from, size)
	return err
}

// Visitor is given each file of a stream.
type Visitor func(name string, size int64, content io.Reader) error

// Reader reads a stream.
type Reader struct {
	from  io.Reader
	check func() error
	annex any
}

// Checked returns a reader that wants the record first, and reads no file unless check, called then, succeeds.
func (r Reader) Checked(check func() error) Reader { return Reader{r.from, check, r.annex} }

// WithAnnex returns a reader that fills annex too, if the stream has one.
func (r Reader) WithAnnex(annex any) Reader { return Reader{r.from, r.check, annex} }

// Tee returns a reader that also writes whatever arrives.
func (r Reader) Tee(to io.Writer) Reader {
	r.from = io.TeeReader(r.from, to)
	return r
}

// Read fills record, and visits the files. If the record was written first, it is filled
// before the first visit. Either may be nil if the stream has none.
func (r Reader) Read(record any, visit Visitor) error {
	items := tar.NewReader(bufio.NewReaderSize(r.from, bufferSize))
	for unchecked := r.check != nil; ; {
		item, err := items.Next()
		switch {
		case err == io.EOF:
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case item.Name == recordItem && r.check != nil:
			if !unchecked {
				return errors.New("the stream has a second record")
			} else if item.Size > maxUnchecked {
				return errors.New("the stream's record is too large")
			}
			if err = gob.NewDecoder(items).Decode(record); err == nil {
				unchecked, err = false, r.check()
			}
		case unchecked:
			return errors.New("the stream doesn't begin with its record")
		case item.Name == endItem:
			text, err := io.ReadAll(io.LimitReader(items, maxErrorLen))
			if err == nil && len(text) > 0 {
				return Refusal(text)
			}
			// Only at the end of a body does net/http reuse the connection, or notice that it has closed.
			_, _ = io.Copy(io.Discard, r.from)
			return err
		case item.Name == recordItem:
			err = gob.NewDecoder(items).Decode(record)
		case item.Name == annexItem && r.annex != nil:
			err = gob.NewDecoder(items).Decode(r.annex)
		case visit == nil:
			err = errors.New("the stream has files that nobody asked for")
		default:
			err = visit(item.Name, item.Size, items)
		}
		if err != nil {
			return err
		}
	}
}
