package meta

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCreationTime returns the zero value after an error.
func readCreationTime(path string) time.Time {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return time.Time{}
	}
	return time.Unix(status.Btim.Unix())
}
