// Package localpath distinguishes a path on this machine from a URL that was given in its place.
package localpath

import (
	"fmt"
	"regexp"
)

// urlPattern matches SCHEME://, the SCHEME:/ to which path cleaning reduces it, scp's USER@HOST:/, and an object store's
// scheme without a slash. A colon elsewhere, as in backup-12:00, is part of a file name.
var urlPattern = regexp.MustCompile(`(?i)^\s*(?:[a-z][\w+.@-]+:/|(?:s3|gs|arn):)`)

// Check refuses a URL. The file system would accept it as a relative path, whose first directory is the scheme.
func Check(path string) error {
	if urlPattern.MatchString(path) {
		return fmt.Errorf("%q is a URL; expected a local path (write ./ before a path that has such a name)", path)
	}
	return nil
}
