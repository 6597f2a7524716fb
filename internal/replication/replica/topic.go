package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/replication/peer"
)

// A request on a topic is this mark, the topic's name, the mark again, and JSON. No other request begins so.
var topicMark = []byte{0}

// Talker is a replica, or a worker's Engine.
type Talker interface {
	AskPeer(ctx context.Context, request []byte) ([]byte, error)
	talker() *Replica
}

func (r *Replica) talker() *Replica { return r }

// Topic lets a part of the server talk to the same part of its peer, over the link. It has answer
// reply to the peer, and returns how to ask. Asking fails with ErrApart while there is no link.
func Topic[Q, A any](r Talker, name string, answer func(context.Context, Q) (A, error)) (ask func(context.Context, Q) (A, error)) {
	r.talker().hooks.topics.Store(name, peer.Answerer(func(ctx context.Context, request []byte) ([]byte, error) {
		var q Q
		if err := json.Unmarshal(request, &q); err != nil {
			return nil, err
		}
		a, err := answer(ctx, q)
		if err != nil {
			return nil, err
		}
		return json.Marshal(a)
	}))
	return func(ctx context.Context, q Q) (A, error) { return askTopic[A](ctx, r.AskPeer, name, q) }
}

// SecretTopic is a Topic that answers only the linked peer, and no machine that stands by, or was refused or replaced.
func SecretTopic[Q, A any](r Talker, name string, answer func(context.Context, Q) (A, error)) (ask func(context.Context, Q) (A, error)) {
	return Topic(r, name, func(ctx context.Context, q Q) (none A, _ error) {
		if peer.AskedApart(ctx) {
			return none, ErrApart
		}
		return answer(ctx, q)
	})
}

// AskTopicApart asks the peer's Topic with no link.
func AskTopicApart[A any](ctx context.Context, r *Replica, name string, question any) (A, error) {
	return askTopic[A](ctx, r.AskApart, name, question)
}

func askTopic[A any](ctx context.Context, ask peer.Answerer, name string, question any) (a A, err error) {
	request, err := json.Marshal(question)
	if err != nil {
		return a, err
	}
	reply, err := ask(ctx, slices.Concat(topicMark, []byte(name), topicMark, request))
	if err == nil {
		err = json.Unmarshal(reply, &a)
	}
	return a, err
}

func (r *Replica) answerTopic(ctx context.Context, request []byte) ([]byte, error) {
	name, request, _ := bytes.Cut(request, topicMark)
	if answer, found := r.hooks.topics.Load(string(name)); found {
		return answer.(peer.Answerer)(ctx, request)
	}
	return nil, fmt.Errorf("the peer is still starting, or its release knows nothing of %s", name)
}

// AwaitLink returns once there is one.
func (r *Replica) AwaitLink(ctx context.Context) error {
	for {
		s := r.state.Load()
		if s.link != nil {
			return nil
		}
		if err := await(ctx, s.replaced); err != nil {
			return err
		}
	}
}

// CatchingUp reports whether there is a link that has yet to carry what either side lacked. It costs far less than Status.
func (r *Replica) CatchingUp() bool {
	s := r.state.Load()
	return s.link != nil && !s.safe
}
