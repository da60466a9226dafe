package resume

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const recordPrefix = "write-"

// formatPrefix returns the start of the names of the records that a run of source creates. A resumed record keeps its name.
func formatPrefix(source string) string { return recordPrefix + computeHash([]byte(source)) + "-" }

// resolvePath returns the input's path without symbolic links. It is empty for a pipe.
func (i Invocation) resolvePath() string {
	if !filepath.IsAbs(i.Source) {
		return i.RedirectedPath
	}
	target, _ := filepath.EvalSymlinks(i.Source)
	return cmp.Or(target, i.Source)
}

// readSourceRecords returns, by their paths, the records of the run's source, and those of its file under any path or redirection.
func (r *Run) readSourceRecords(directory, prefix string) (map[string]record, error) {
	names, err := fs.Glob(os.DirFS(directory), recordPrefix+"*"+recordSuffix)
	records, inputPath := map[string]record{}, r.invocation.resolvePath()
	for _, name := range names {
		path, hasPrefix := filepath.Join(directory, name), strings.HasPrefix(name, prefix)
		earlier, err := readRecord(path)
		if err != nil && hasPrefix { // A damaged record of another source does not stop this one.
			return nil, err
		}
		continuesSource := hasPrefix && (earlier.Version == 1 || earlier.Source == r.invocation.Source)
		if continuesSource || inputPath != "" && earlier.resolvePath() == inputPath {
			records[path] = earlier
		}
	}
	return records, err
}
