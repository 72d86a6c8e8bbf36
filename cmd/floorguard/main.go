// Command floorguard runs every Floorguard node role and every operator command.
package main

import (
	"os"

	"github.com/floorguard/floorguard/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
