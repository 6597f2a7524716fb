package replica

import "context"

// peerExpectsLodged asks the peer what lodging.Lodger.Expects says there. Only a new disk's witness knows of a stream that
// is missing, and only the sound side knows whether it has read one. Without a link we go by what we know ourselves.
func peerExpectsLodged(ctx context.Context, r *Replica) bool {
	now := r.state.Load()
	if now.link == nil || !now.self.Peer15 || now.self.Birth+now.self.PeerBirth == 0 {
		return false
	}
	answer, err := now.link.Calls.Call(ctx, []byte{callExpects})
	return err != nil || len(answer) > 0
}

func answerExpects(r *Replica) []byte {
	if r.lodger.Expects() {
		return []byte{1}
	}
	return nil
}
