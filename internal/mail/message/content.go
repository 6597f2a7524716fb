package message

import (
	"bytes"
	"cmp"
	"io"
)

// Content is a section's bytes, not yet read.
type Content struct {
	Size   int64
	HasNUL bool // known only for Binary, which must then send a literal8

	offset int64
	open   func(offset int64) io.Reader
}

// Exists tells an empty section from one that the message doesn't have.
func (c Content) Exists() bool { return c.open != nil }

// Slice returns at most n bytes from offset, for a partial fetch.
func (c Content) Slice(offset, n int64) Content {
	offset = min(offset, c.Size)
	c.offset += offset
	c.Size = min(n, c.Size-offset)
	return c
}

// Reader yields exactly Size bytes, or fails. Of one message, use one reader at a time.
func (c Content) Reader() io.Reader {
	if c.Size == 0 {
		return &exactReader{}
	}
	return &exactReader{c.open(c.offset), c.Size}
}

func (m *Message) content(s span) Content {
	return Content{Size: s.size(), open: func(offset int64) io.Reader {
		return m.open(span{s.start + offset, s.end})
	}}
}

// measure makes a Content of bytes that have to be computed to know their size.
func (m *Message) measure(compute func() io.Reader) (Content, error) {
	r := compute()
	head, err := io.ReadAll(io.LimitReader(r, maxBuffered))
	var t tally
	t.count(head)
	if err != nil || len(head) < maxBuffered {
		m.memory += int64(len(head))
		t.open = func(offset int64) io.Reader { return bytes.NewReader(head[offset:]) }
		return t.Content, err
	}
	_, err = io.Copy(&t, r)
	c := &cursor{compute: compute}
	m.cursorMemory = bodyBuffer + m.longestField
	t.open = func(offset int64) io.Reader {
		if m.reading != nil && m.reading != c {
			m.reading.r = nil
		}
		m.reading = c
		return c.seek(offset)
	}
	return t.Content, err
}

// cursor reads computed bytes, and goes on where it stopped if they are fetched in pieces.
type cursor struct {
	compute func() io.Reader
	r       io.Reader // nil at first, after it has ended or failed, and once another has been opened
	pos     int64
}

func (c *cursor) seek(offset int64) io.Reader {
	if c.r == nil || c.pos > offset {
		c.r, c.pos = c.compute(), 0
	}
	if _, err := io.CopyN(io.Discard, c, offset-c.pos); err != nil {
		return failedReader{err}
	}
	return c
}

func (c *cursor) Read(p []byte) (int, error) {
	if c.r == nil {
		return 0, io.EOF
	}
	n, err := c.r.Read(p)
	if c.pos += int64(n); err != nil {
		c.r = nil
	}
	return n, err
}

// tally sets a Content's Size and HasNUL from what is written to it.
type tally struct{ Content }

func (t *tally) count(p []byte) {
	t.Size += int64(len(p))
	t.HasNUL = t.HasNUL || bytes.IndexByte(p, 0) >= 0
}

func (t *tally) Write(p []byte) (int, error) {
	t.count(p)
	return len(p), nil
}

type failedReader struct{ err error }

func (f failedReader) Read([]byte) (int, error) { return 0, f.err }

// chain is like io.MultiReader, but asks for each reader when it needs it, until next returns nil.
type chain struct {
	next    func() (io.Reader, error)
	current io.Reader
}

func (c *chain) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		if c.current == nil {
			if c.current, err = c.next(); c.current == nil {
				return 0, cmp.Or(err, io.EOF)
			}
		}
		if n, err = c.current.Read(p); err == io.EOF {
			c.current, err = nil, nil
		}
	}
	return n, err
}
