//go:build cgo

package segment

import "github.com/DataDog/zstd"

// compressor is the C library, which Pebble links in anyway. It fits its tables to the text, so
// unlike the Go one it doesn't miss the cache at every other byte of a short one.
type compressor struct{ ctx zstd.Ctx }

// compress returns text as a zstd frame, in dst if there is room.
func (c *compressor) compress(dst, text []byte) ([]byte, error) {
	if c.ctx == nil {
		c.ctx = zstd.NewCtx()
	}
	return c.ctx.CompressLevel(dst, text, zstd.BestSpeed)
}
