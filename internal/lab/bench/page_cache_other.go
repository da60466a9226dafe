//go:build !linux

package bench

import "errors"

func evictFromPageCache(_, _ string) error {
	return errors.New("evicting files from the page cache requires Linux")
}
