package segment

import (
	"bytes"
	"encoding/binary"

	"github.com/segmentio/asm/base64"
)

// Most of the bytes in mail are attachments that were compressed and then put in base64.
// Undoing the base64 saves more than zstd can, in a fraction of the time. So a packed block is
//
//	runs  each: width of its lines (2), how many (2), length of the text before it (2), their decoded bytes
//	      a width of 0 (2)
//	text  all the rest, joined; compressed with zstd if that is shorter
const (
	runHeaderSize = 6
	minWidth      = 48
	minLines      = 4
	// minText is the shortest text that is worth zstd's time.
	minText = 256
	lineEnd = "\r\n"
	// slack is room for vector instructions to write past the end of their output.
	slack = 64
)

// packer holds the scratch space for one block.
type packer struct {
	compressor   compressor
	text         [blockSize]byte
	joined, echo [blockSize + slack]byte
}

// pack appends the packed form of plain to dst, which needs room for len(plain) + slack more bytes.
func (p *packer) pack(dst, plain []byte) []byte {
	text, textStart := p.text[:0], 0
	for at := 0; at < len(plain); {
		length := bytes.IndexByte(plain[at:], '\n') + 1
		if length == 0 {
			break
		}
		width := length - len(lineEnd)
		joined := p.join(plain[at:], width)
		if len(joined) == 0 {
			at += length
			continue
		}
		if lines := p.decode(dst[len(dst)+runHeaderSize:cap(dst)], joined, width); lines >= minLines {
			for _, n := range [...]int{width, lines, at - textStart} {
				dst = binary.LittleEndian.AppendUint16(dst, uint16(n))
			}
			dst = dst[:len(dst)+lines*width/4*3]
			text, textStart = append(text, plain[textStart:at]...), at+lines*length
		}
		at += len(joined) / width * length
	}
	dst, text = append(dst, 0, 0), append(text, plain[textStart:]...)
	if len(text) >= minText {
		if compressed, err := p.compressor.compress(p.joined[:0], text); err == nil && len(compressed) < len(text) {
			text = compressed
		}
	}
	return append(dst, text...)
}

// join returns, without their ends, the lines of one width that b begins with, if they could be a run.
func (p *packer) join(b []byte, width int) []byte {
	if width < minWidth || width%4 != 0 {
		return nil
	}
	joined := p.joined[:0]
	for ; len(b) >= width+len(lineEnd) && string(b[width:width+len(lineEnd)]) == lineEnd; b = b[width+len(lineEnd):] {
		joined = append(joined, b[:width]...)
	}
	if len(joined) < minLines*width {
		return nil
	}
	return joined
}

// decode returns how many of the lines it decoded. They are known to encode to the very
// same bytes again: no message depends on how strict the decoder is.
func (p *packer) decode(dst, joined []byte, width int) (lines int) {
	n, _ := base64.StdEncoding.Decode(dst, joined)
	lines = n / (width / 4 * 3)
	base64.StdEncoding.Encode(p.echo[:], dst[:lines*width/4*3])
	if !bytes.Equal(p.echo[:lines*width], joined[:lines*width]) {
		return 0
	}
	return lines
}

// run is some lines of base64, and the text before them.
type run struct {
	width, lines, text int
	decoded            []byte
}

// unpack fills plain exactly, or returns ErrDamaged.
func (p *packer) unpack(plain, packed []byte) error {
	runs := make([]run, 0, 4)
	textSize, textBefore := len(plain), 0
	for !bytes.HasPrefix(packed, []byte{0, 0}) {
		if len(packed) < runHeaderSize {
			return ErrDamaged
		}
		field := func(i int) int { return int(binary.LittleEndian.Uint16(packed[2*i:])) }
		r := run{width: field(0), lines: field(1), text: field(2)}
		textSize, textBefore = textSize-r.lines*(r.width+len(lineEnd)), textBefore+r.text
		end := runHeaderSize + r.lines*r.width/4*3
		if r.width%4 != 0 || textSize < textBefore || end > len(packed) {
			return ErrDamaged
		}
		r.decoded, packed = packed[runHeaderSize:end], packed[end:]
		runs = append(runs, r)
	}
	text, err := p.expand(packed[2:], textSize)
	if err != nil {
		return err
	}
	out := plain[:0]
	for _, r := range runs {
		out, text = append(out, text[:r.text]...), text[r.text:]
		base64.StdEncoding.Encode(p.joined[:], r.decoded)
		for i := range r.lines {
			out = append(append(out, p.joined[i*r.width:][:r.width]...), lineEnd...)
		}
	}
	copy(plain[len(out):], text)
	return nil
}

func (p *packer) expand(text []byte, size int) (_ []byte, err error) {
	if len(text) < size {
		text, err = p.compressor.decompress(p.text[:], text)
	}
	if err != nil || len(text) != size {
		return nil, ErrDamaged
	}
	return text, nil
}
