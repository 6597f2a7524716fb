//go:build cgo

package segment

import "github.com/DataDog/zstd"

// compressor is the C library, which Pebble links in anyway. It fits its tables to the text, so
// unlike the Go one it doesn't miss the cache at every other byte of a short one.
type compressor struct{ ctx zstd.Ctx }

func (c *compressor) context() zstd.Ctx {
	if c.ctx == nil {
		c.ctx = zstd.NewCtx()
	}
	return c.ctx
}

// compress returns text as a zstd frame, in dst if there is room.
func (c *compressor) compress(dst, text []byte) ([]byte, error) {
	return c.context().CompressLevel(dst, text, zstd.BestSpeed)
}

// decompress returns a frame's text in dst, which must be long enough.
func (c *compressor) decompress(dst, frame []byte) ([]byte, error) {
	if len(frame) == 0 {
		return nil, ErrDamaged
	}
	n, err := c.context().DecompressInto(dst, frame)
	return dst[:max(n, 0)], err
}
