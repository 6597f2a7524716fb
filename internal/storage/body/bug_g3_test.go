package body_test

import (
	"errors"
	"io"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestBugG3OnlyWrongBytesWithRightChecksumsCountAgainstThePeer(t *testing.T) {
	for _, peersFault := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *bodytest.Store) {
			data := bodytest.Noise(body.Small + 1)
			peer := bodytest.Open(t, s.Options.FS, "peer")
			id := peer.Deliver(data)
			if peersFault {
				misdirect(t, peer, data)
			}
			record, spool := must.Get(peer.Export(id))(t), s.Spool()
			defer record.Close()
			defer spool.Close()
			must.Get(io.Copy(spool, record))(t)
			if !peersFault {
				s.Flip(data[:32])
			}
			if _, err := spool.Import(id, true); err == nil || errors.Is(err, body.ErrDamaged) != peersFault {
				t.Errorf("with the peer's fault %v, the error is %v", peersFault, err)
			}
		})
	}
}
