// Command cutover moves a live coordination cluster onto new machines.
package main

import (
	"os"

	"github.com/zorvanne/cutover/internal/base/gcpace"
	"github.com/zorvanne/cutover/internal/cli"
)

func main() {
	go gcpace.Run()
	os.Exit(cli.Main(os.Args[1:]))
}
