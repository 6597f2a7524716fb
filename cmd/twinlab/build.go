package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// buildServer builds twinbox from the tree that twinlab is run in, into dir.
func buildServer(ctx context.Context, dir string) (string, error) {
	program := filepath.Join(dir, "twinbox")
	out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "twinbox.dev/twinbox/cmd/twinbox").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building twinbox (run this in its source tree, or pass --server): %w\n%s", err, out)
	}
	return program, nil
}
