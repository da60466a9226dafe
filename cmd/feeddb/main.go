// Command feeddb runs feeddb nodes and the tools that operate them.
package main

import (
	"os"

	"github.com/feeddb/feeddb/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:]))
}
