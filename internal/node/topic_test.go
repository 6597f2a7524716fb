package node_test

import (
	"context"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bug L51.
func TestASecretCrossesOnlyTheLink(t *testing.T) {
	a, b := nodetest.Pair(t)
	tell := func(context.Context, int) (string, error) { return "told", nil }
	replica.Topic(a.Replica, "open", tell)
	replica.SecretTopic(a.Replica, "secret", tell)
	ask := replica.SecretTopic(b.Replica, "secret", tell)
	must.Await(t, "the linked peer is told", func() bool {
		answer, _ := ask(t.Context(), 0)
		return answer == "told"
	})
	must.Await(t, "a visitor is told what is no secret", func() bool {
		answer, _ := replica.AskTopicApart[string](t.Context(), b.Replica, "open", 0)
		return answer == "told"
	})
	answer, err := replica.AskTopicApart[string](t.Context(), b.Replica, "secret", 0)
	if err == nil {
		t.Errorf("a visitor got %q", answer)
	}
}
