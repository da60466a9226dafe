package routing

import (
	"os"
	"slices"
	"strings"
)

var disabledMechanisms = strings.Fields(os.Getenv("ROUTING_ABLATION"))

// isEnabled turns single mechanisms off for the measurements in journal/simpler-control.md.
func isEnabled(mechanism string) bool { return !slices.Contains(disabledMechanisms, mechanism) }
