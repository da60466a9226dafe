// Package resume keeps the op ids of a file of ops on disk until every op is acknowledged, so that sending
// the file again after a failure repeats no increment. docs/formats/resume.md gives the format.
package resume

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gofrs/flock"
)

const (
	formatVersion = 1
	recordSuffix  = ".json"
	lockSuffix    = ".lock"
)

// Policy says what Begin does with an unfinished run of the same source that shares increments with the new one.
type Policy string

// The policies. The last two are the values of --unfinished.
const (
	PolicyDetect  Policy = ""        // Resume it if the new ops include all its increments, and fail otherwise.
	PolicyResume  Policy = "resume"  // Equal ops are the same events.
	PolicyDiscard Policy = "discard" // Equal ops are new events.
)

// record lists the ops of a run that may have taken effect.
type record struct {
	Version   int          `json:"version"`
	Source    string       `json:"source"`
	StartedAt time.Time    `json:"started_at"`
	Ops       []recordedOp `json:"ops"`
}

type recordedOp struct {
	Hash         string `json:"hash"` // Of the op without an op id.
	OpID         string `json:"op_id"`
	HasIncrement bool   `json:"has_increment,omitzero"`

	index     int  // In the ops of the current run.
	isResumed bool // An earlier run may have applied the op.
}

// Run is one attempt to send the ops of a source. It holds the lock of its record until Finish.
type Run struct {
	record
	// IsResumed is set if the run continues an unfinished one, whose start is then StartedAt.
	IsResumed bool

	path string
	lock *flock.Flock
}

// FindDirectory returns the user's directory of records, and creates it if it is absent.
func FindDirectory() (string, error) {
	var candidates []string
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		candidates = append(candidates, filepath.Join(state, "feeddb"))
	} else if home, err := os.UserHomeDir(); err == nil {
		candidates = append(candidates, filepath.Join(home, ".local", "state", "feeddb"))
	}
	var err error
	for _, directory := range append(candidates, filepath.Join(os.TempDir(), fmt.Sprint("feeddb-state-", os.Getuid()))) {
		err = os.MkdirAll(directory, 0o700)
		if err == nil {
			err = os.Chmod(directory, 0o700) // Fails for another user's directory.
		}
		if err == nil {
			return directory, nil
		}
	}
	return "", fmt.Errorf("no directory can hold the op ids of the increments; set XDG_STATE_HOME to a writable one, or give each increment an op_id: %w", err)
}

// NeedsRecord reports whether op would count again if it were sent by another process.
func NeedsRecord(op api.Op) bool { return op.OpID == "" && len(op.Increment) > 0 }

// Begin gives an op id to each element of ops that has none, and saves the ids in directory. An op gets the id
// that an equal op had in an unfinished run of source, which names the file. Runs in progress are not resumed.
func Begin(directory, source string, ops []api.Op, policy Policy) (*Run, error) {
	run := &Run{record: record{Version: formatVersion, Source: strings.ToValidUTF8(source, "?"), StartedAt: time.Now()}}
	for index, op := range ops {
		if op.OpID != "" {
			continue
		}
		encoded, err := json.Marshal(op, json.Deterministic(true), jsontext.ReorderRawObjects(true))
		if err != nil {
			return nil, fmt.Errorf("encode op %d: %w", index, err)
		}
		run.Ops = append(run.Ops, recordedOp{Hash: computeHash(encoded), OpID: client.NewOpID(), HasIncrement: len(op.Increment) > 0, index: index})
	}
	prefix := "write-" + computeHash([]byte(source)) + "-"
	names, err := fs.Glob(os.DirFS(directory), prefix+"*"+recordSuffix)
	for index := 0; index < len(names) && err == nil && !run.IsResumed; index++ {
		err = run.tryResume(filepath.Join(directory, names[index]), policy)
	}
	if err == nil && !run.IsResumed {
		run.path = filepath.Join(directory, prefix+rand.Text()+recordSuffix)
		run.lock = flock.New(run.path + lockSuffix)
		err = run.lock.Lock()
	}
	if err != nil {
		return nil, err
	}
	if err := run.saveRecord(); err != nil {
		return nil, errors.Join(err, run.lock.Unlock())
	}
	for _, op := range run.Ops {
		ops[op.index].OpID = op.OpID
	}
	return run, nil
}

func computeHash(data []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(data)) }

// tryResume takes over the record at path, if its run has ended and policy selects it.
func (r *Run) tryResume(path string, policy Policy) error {
	// An unrelated record is not locked, because the run that resumes it would take it for one in progress.
	earlier, err := readRecord(path)
	if sharedCount, _ := r.countIncrements(earlier); err != nil || sharedCount == 0 {
		return err
	}
	lock := flock.New(path + lockSuffix)
	if isLocked, err := lock.TryLock(); !isLocked {
		return err
	}
	earlier, err = readRecord(path) // Its run may have finished meanwhile.
	sharedCount, recordedCount := r.countIncrements(earlier)
	switch {
	case err != nil || sharedCount == 0:
		return errors.Join(err, lock.Unlock())
	case policy == PolicyDiscard:
		return removeRecord(path, lock)
	case policy == PolicyDetect && sharedCount < recordedCount:
		return errors.Join(fmt.Errorf("%s has %d of the %d increments that its unfinished run of %s may have applied; "+
			"pass --unfinished resume if they are the same events, or --unfinished discard if they are new ones",
			r.Source, sharedCount, recordedCount, earlier.StartedAt.Format(time.RFC3339)), lock.Unlock())
	}
	r.IsResumed, r.StartedAt, r.path, r.lock = true, earlier.StartedAt, path, lock
	r.matchOps(earlier, func(op *recordedOp, opID string) { op.OpID, op.isResumed = opID, true })
	return nil
}

// matchOps pairs the nth occurrence of an op in the run with its nth occurrence in earlier.
func (r *Run) matchOps(earlier record, visit func(op *recordedOp, earlierOpID string)) {
	opIDsByHash := map[string][]string{}
	for _, op := range earlier.Ops {
		opIDsByHash[op.Hash] = append(opIDsByHash[op.Hash], op.OpID)
	}
	for index := range r.Ops {
		op := &r.Ops[index]
		if opIDs := opIDsByHash[op.Hash]; len(opIDs) > 0 {
			opIDsByHash[op.Hash] = opIDs[1:]
			visit(op, opIDs[0])
		}
	}
}

// countIncrements returns how many increments earlier shares with the run, and how many it has.
func (r *Run) countIncrements(earlier record) (sharedCount, recordedCount int) {
	r.matchOps(earlier, func(op *recordedOp, _ string) {
		if op.HasIncrement {
			sharedCount++
		}
	})
	for _, op := range earlier.Ops {
		if op.HasIncrement {
			recordedCount++
		}
	}
	return sharedCount, recordedCount
}

// readRecord returns an empty record if path does not exist.
func readRecord(path string) (decoded record, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &decoded)
	}
	if err == nil && decoded.Version != formatVersion {
		err = fmt.Errorf("version is %d, expected %d", decoded.Version, formatVersion)
	}
	if err != nil {
		return record{}, fmt.Errorf("read the op ids of an unfinished run from %s: %w", path, err)
	}
	return decoded, nil
}

func (r *Run) saveRecord() error {
	encoded, err := json.Marshal(r.record)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path, encoded, 0o600)
}

func removeRecord(path string, lock *flock.Flock) error {
	return errors.Join(os.Remove(path), os.Remove(lock.Path()), lock.Unlock())
}

// Finish ends the run with the result of client.Write. After a failure, it keeps the ids of the ops
// that may have taken effect, and reports whether there is an increment among them.
func (r *Run) Finish(writeError error) (isUnfinished bool, err error) {
	isRefused := map[int]bool{}
	if failed, ok := errors.AsType[*client.WriteError](writeError); ok {
		for _, failure := range failed.Failures {
			isRefused[failure.Index] = failure.Outcome == api.OutcomeRefused
		}
	}
	kept := r.Ops[:0]
	for _, op := range r.Ops {
		if writeError != nil && (op.isResumed || !isRefused[op.index]) {
			kept, isUnfinished = append(kept, op), isUnfinished || op.HasIncrement
		}
	}
	if !isUnfinished {
		return false, removeRecord(r.path, r.lock)
	}
	r.Ops = kept
	return true, errors.Join(r.saveRecord(), r.lock.Unlock())
}
