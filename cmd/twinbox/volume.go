package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/server"
)

type volumeCommand struct {
	Accept volumeAcceptCommand `cmd:"" help:"Let a server start though a volume, or its metadata, is lost or is an older copy."`
}

type volumeAcceptCommand struct {
	configFlag
	Path string `arg:"" type:"path" help:"The path that the server's refusal names."`
}

func (c volumeAcceptCommand) Run() error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	volumes, err := server.SurveyVolumes(settings)
	if err != nil {
		return err
	}
	if err := volumes.Accept(c.Path); err != nil {
		return err
	}
	fmt.Printf("The next start takes %s as it is now, and the peer sends what it lacks.\n", c.Path)
	if err := volumes.Err(); err != nil {
		fmt.Printf("This would still stop it:\n%v\n", err)
	}
	return nil
}
