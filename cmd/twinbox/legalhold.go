package main

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/ops/accounts"
)

func (c accountSetCommand) setLegalHold(held bool) error {
	if err := c.mail().withAnyOwner(c.Name, c.Key, func(ctx context.Context, find finder, key string) error {
		return accounts.LegalHold{Key: key, Held: held, Pair: c.Pair, DryRun: c.DryRun}.Set(ctx, find)
	}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"name": c.Name, "legal_hold": held})
	}
	is, under := "is", "under no legal hold"
	if c.DryRun {
		is = "would be"
	}
	if held {
		under = "under a legal hold"
	}
	sides := "both sides"
	if c.Pair != "" {
		sides += " of pair " + c.Pair
	}
	fmt.Printf("%s %s %s, on %s.\n", c.Name, is, under, sides)
	return nil
}
