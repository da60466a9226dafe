package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	renewalsPerLease = 8
	maxLockBytes     = 256
)

// lockState is the content of the lock object, "OWNER TIME", and the condition under which it is unchanged.
type lockState struct {
	ownerID, content string // Empty if there is no lock.
	condition        writeCondition
}

// lock takes a lease, because a server does not release a dead process's lock as a kernel does.
//
// The owner keeps rewriting the lock object. Another backup watches it, fails if it changes, and takes it over if it has not
// changed for bucketTiming.lease, so no two clocks are compared. The previous owner may only be paused, and must not then
// replace a file of its successor. So every write reads the object's version, then checks the lock, and is conditional
// on that version: a write that has passed the check can only replace what preceded the takeover.
func (b *bucket) lock(ctx context.Context) (func(bool), error) {
	if err := b.acquireLock(ctx); err != nil {
		return nil, err
	}
	renewing, stopRenewing := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for concurrency.Sleep(renewing, bucketTiming.lease/renewalsPerLease) {
			attempt, cancel := context.WithTimeout(renewing, bucketTiming.lease/3) // A stalled attempt must leave time for another.
			if state, err := b.checkLock(attempt); err == nil {
				_ = b.writeLock(attempt, state) // A failure matters only if the lock is taken over, which the next write reports.
			}
			cancel()
		}
	})
	b.abortAbandonedUploads(ctx)
	return func(bool) {
		stopRenewing()
		renewal.Wait()
		b.releaseLock(ctx)
	}, nil
}

// releaseLock ignores a failure, since a lock that stays behind expires.
func (b *bucket) releaseLock(ctx context.Context) {
	ctx, cancel := newCleanupContext(ctx)
	defer cancel()
	_, _ = retryRequest(ctx, b, func() (*s3.DeleteObjectOutput, error) {
		if _, err := b.checkLock(ctx); err != nil {
			return nil, err
		}
		b.abortAbandonedUploads(ctx)
		return b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(lockName)})
	})
}

func (b *bucket) acquireLock(ctx context.Context) error {
	current, err := b.readLock(ctx)
	for start, previous := time.Now(), current; err == nil && current.content != ""; current, err = b.readLock(ctx) {
		if current.content != previous.content {
			return newBusyError(b)
		}
		if time.Since(start) > bucketTiming.lease {
			break
		}
		concurrency.Sleep(ctx, bucketTiming.lease/renewalsPerLease/2)
	}
	if err != nil {
		return err
	}
	if err := b.writeLock(ctx, current); err != nil && !isConflict(err) {
		return fmt.Errorf("write %s: %w", b.formatPath(lockName), err)
	}
	_, err = b.checkLock(ctx)
	return err
}

func (b *bucket) readLock(ctx context.Context) (lockState, error) {
	reader, err := b.openObject(ctx, lockName)
	if errors.Is(err, fs.ErrNotExist) {
		return lockState{}, nil
	}
	if err != nil {
		return lockState{}, err
	}
	defer reader.Close()
	content, err := io.ReadAll(io.LimitReader(reader, maxLockBytes))
	ownerID, _, _ := strings.Cut(string(content), " ")
	return lockState{ownerID: ownerID, content: string(content), condition: writeCondition{reader.version}}, err
}

func (b *bucket) writeLock(ctx context.Context, previous lockState) error {
	return b.putObject(ctx, lockName, fmt.Appendf(nil, "%s %s\n", b.ownerID, time.Now().UTC().Format(time.RFC3339Nano)), previous.condition)
}

// checkLock fails unless this backup owns the lock.
func (b *bucket) checkLock(ctx context.Context) (lockState, error) {
	state, err := b.readLock(ctx)
	if err == nil && state.ownerID != b.ownerID {
		err = fmt.Errorf("%w, or has done so while this one was paused", newBusyError(b))
	}
	return state, err
}

// abortAbandonedUploads ends the uploads of a killed backup, and those whose creation had no response. It needs a permission of its own, and may fail.
func (b *bucket) abortAbandonedUploads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	listing, err := b.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: b.getKey("shard-")})
	if err != nil {
		return
	}
	for _, upload := range listing.Uploads {
		if name, isUnderPrefix := strings.CutPrefix(aws.ToString(upload.Key), b.prefix); isUnderPrefix && shardNamePattern.MatchString(name) {
			b.abortUpload(ctx, upload.Key, upload.UploadId)
		}
	}
}
