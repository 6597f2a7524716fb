package node_test

import "testing"

// The target account is frozen for a move to another pair, after the mail has left its folder. That move is then called off.
// moveHalfWay demands an error that IMAP answers with BYE alone.
func TestBugB5AMoveThatHasLeftItsAccountIsNotRefused(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		moveHalfWay(r).shut.Store(false)
		r.awaitOnlyIn(a, target, source)
	})
}
