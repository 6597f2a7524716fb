package message

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/transform"
)

// ErrUnknownEncoding means that a part's Content-Transfer-Encoding can't be undone;
// IMAP answers NO [UNKNOWN-CTE].
var ErrUnknownEncoding = errors.New("the part has an unknown transfer encoding")

// Binary returns BINARY[path], whose Size is BINARY.SIZE (RFC 3516). Where that takes in
// other parts they are decoded too, and their headers say so.
func (m *Message) Binary(path []int) (Content, error) {
	if m.binary.Size > 0 && slices.Equal(path, m.binaryPath) {
		return m.binary, nil
	}
	c, err := m.decodeAll(path)
	if err == nil {
		m.binary, m.binaryPath = c, slices.Clone(path)
	}
	return c, err
}

func (m *Message) decodeAll(path []int) (Content, error) {
	part, err := m.find(path)
	if part == nil {
		return Content{}, err
	}
	d := decoding{m: m}
	if err := d.add(part, len(path) == 0); err != nil {
		return Content{}, err
	}
	m.memory += stepMemory * int64(len(d.steps))
	return m.measure(func() io.Reader {
		steps := d.steps
		return &chain{next: func() (io.Reader, error) {
			if len(steps) == 0 {
				return nil, nil
			}
			open := steps[0]
			steps = steps[1:]
			return open(), nil
		}}
	})
}

const stepMemory = 64 // about

// decoding is the stretches that make up a decoded part, in order.
type decoding struct {
	m     *Message
	steps []func() io.Reader
}

func (d *decoding) copy(s span) {
	if s.size() > 0 {
		d.steps = append(d.steps, func() io.Reader { return d.m.open(s) })
	}
}

func (d *decoding) add(p *Part, withHeader bool) error {
	decoder, known := p.decoder()
	if !known {
		return ErrUnknownEncoding
	}
	if decoder != nil && p.inner() == nil && p.Size > 0 {
		if withHeader {
			d.steps = append(d.steps, func() io.Reader {
				return io.MultiReader(
					d.m.filter(p.header, func(f field) bool { return !f.blank && !f.is("Content-Transfer-Encoding") }),
					strings.NewReader("Content-Transfer-Encoding: binary\r\n\r\n"))
			})
		}
		d.steps = append(d.steps, func() io.Reader { return d.m.decode(p) })
		return nil
	}

	if withHeader {
		d.copy(span{p.header.start, p.body.start})
	}
	pos := p.body.start
	for _, child := range p.inner() {
		if child.header.start == child.body.end {
			continue
		}
		d.copy(span{pos, child.header.start})
		if err := d.add(child, true); err != nil {
			return err
		}
		pos = child.body.end
	}
	d.copy(span{pos, p.body.end})
	return nil
}

// decoder returns what undoes the part's transfer encoding, or nil if nothing does.
func (p *Part) decoder() (t transform.Transformer, known bool) {
	return transferDecoder(cmp.Or(p.encodedAs, p.Encoding))
}

func (p *Part) isEncoded() bool {
	decoder, _ := p.decoder()
	return decoder != nil
}

func transferDecoder(encoding string) (t transform.Transformer, known bool) {
	switch strings.ToLower(encoding) {
	case "base64":
		return new(base64Decoder), true
	case "quoted-printable":
		return quotedPrintableDecoder{}, true
	case "7bit", "8bit", "binary":
		return nil, true
	}
	return nil, false
}

// decode reads a part's body, without its transfer encoding if that is a known one.
func (m *Message) decode(p *Part) io.Reader {
	if decoder, _ := p.decoder(); decoder != nil {
		return transform.NewReader(m.open(p.body), decoder)
	}
	return m.open(p.body)
}
