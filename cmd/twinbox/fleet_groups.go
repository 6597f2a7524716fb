package main

type hostCommand struct {
	hostAgentCommands
	hostOperations
}

type fleetCommand struct {
	fleetSetupCommands
	Plan       fleetPlanCommand       `cmd:"" help:"Say which pairs are being healed or moved, what comes next, and what needs you."`
	RotateKeys fleetRotateKeysCommand `cmd:"" help:"Give pairs new keys, and new credentials for etcd, on one host after another."`
	Upgrade    fleetUpgradeCommand    `cmd:"" aliases:"restart" help:"Restart one host after another with the version that you have installed on it, and the latest settings."`
}
