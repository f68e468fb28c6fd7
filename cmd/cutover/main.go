// Command cutover moves a live coordination cluster onto new machines.
package main

import (
	"os"

	"github.com/zorvanne/cutover/internal/base/gcpace"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/network/security"
)

func main() {
	go gcpace.Run(security.GetHandshakeCount)
	os.Exit(cli.Main(os.Args[1:]))
}
