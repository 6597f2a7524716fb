package replica

import (
	"context"
	"errors"
	"time"
)

// An old or empty disk takes mail for an account that it has yet to get, and can't tell by itself whether that has a script.
// A large account may take minutes to come, so it asks the peer. If that has the same scripts, or none, the mail is taken.
// Otherwise the delivery waits for the account, or is deferred, and the MTA goes to the peer.

const scriptsTopic = "scripts"

// scriptsInForce names them, in a step. It is empty if none is active.
func (a *account) scriptsInForce() string {
	if !a.rules.ActiveScript().Exists {
		return ""
	}
	return a.rules.ScriptsDigest()
}

// answerAboutScripts has the peer told which are in force, or nil if our own records may be old too.
func answerAboutScripts(r *Replica) {
	Topic(r, scriptsTopic, func(_ context.Context, name string) (scripts *string, err error) {
		a := r.acquire(name)
		defer a.release()
		_, err = a.step(func(*state) {
			if a.rounds.Trusted() {
				scripts = new(a.scriptsInForce())
			}
		})
		return scripts, err
	})
}

// mayLackScripts reports, in a step, whether the delivery must call awaitScripts.
func (f *filtering) mayLackScripts() bool {
	a := f.a
	return !f.learnt && !a.rounds.Trusted() && a.r.peerAtHand() && (f.theirs == nil || *f.theirs != a.scriptsInForce())
}

// awaitScripts returns an error if the delivery must be deferred.
func (f *filtering) awaitScripts(ctx context.Context) error {
	r := f.a.r
	defer func() { f.sure = false }()
	if f.theirs == nil {
		// A small account comes at once, and so may a first link.
		if f.learnt = r.opts.AwaitScripts && f.learn(ctx, time.Now().Add(r.timing.Lease/2)) == nil; f.learnt {
			return nil
		}
		err := f.askForScripts(ctx)
		if f.theirs != nil {
			return nil
		}
		unlikely := !r.opts.AwaitScripts && !errors.Is(err, context.DeadlineExceeded) // it runs 1.3.0, or the link has yet to come
		if f.learnt = err == nil || unlikely || !r.withPeer(); f.learnt {
			return nil
		}
	}
	err := f.learn(ctx, f.since.Add(f.patience()))
	if f.learnt = err == nil || !r.withPeer(); f.learnt {
		return nil
	}
	return err
}

func (f *filtering) askForScripts(ctx context.Context) (err error) {
	r := f.a.r
	ctx, cancel := context.WithTimeout(ctx, max(r.glanceTime(), time.Until(f.since.Add(f.patience()))))
	defer cancel()
	f.theirs, err = askTopic[*string](ctx, r.AskPeer, scriptsTopic, f.a.name)
	return err
}
