package backup

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/feeddb/feeddb/internal/base/localpath"
)

const lockName = "lock"

// nonDirectoryPattern matches what means something else to other tools: an unset variable, standard output, a home directory
// that no shell has expanded, HOST:PORT/PATH, and the HOST:PATH of scp and rclone.
var nonDirectoryPattern = regexp.MustCompile(`^(?:$|-$|~(?:/|$)|[\w.@-]{2,}:(?:\pL|~|\d{3,5}(?:/|$)))`)

// location holds the files of one backup: a directory, or a prefix in an S3 bucket.
type location interface {
	fmt.Stringer
	// formatPath returns the path or URL of a file.
	formatPath(name string) string
	// openFile returns an error that matches fs.ErrNotExist for an absent file.
	openFile(ctx context.Context, name string) (io.ReadCloser, error)
	// lock excludes other backups until unlock is called or the process ends. isComplete says whether the manifest was written.
	lock(ctx context.Context) (unlock func(isComplete bool), err error)
	// writeFile creates or replaces a file with what produce writes, atomically and durably. It requires the lock.
	writeFile(ctx context.Context, name string, produce func(io.Writer) error) error
}

func openLocation(ctx context.Context, options *Options) (location, error) {
	if scheme, path, _ := strings.Cut(options.Location, "://"); strings.EqualFold(scheme, "s3") && scheme != options.Location {
		return openBucket(ctx, path, options.Timeout)
	}
	if localpath.Check(options.Location) != nil {
		return nil, fmt.Errorf("%q is a URL, but not of the form s3://BUCKET/PREFIX (write ./ before a directory that has such a name)", options.Location)
	}
	if nonDirectoryPattern.MatchString(options.Location) {
		return nil, fmt.Errorf("the location is %q; expected a local directory or s3://BUCKET/PREFIX (write ./ before a directory that has such a name)", options.Location)
	}
	return directory(options.Location), nil
}

func newBusyError(target location) error {
	return fmt.Errorf("another backup is writing to %s", target)
}
