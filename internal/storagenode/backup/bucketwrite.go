package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// S3 allows 10,000 parts. Their size doubles after every partsPerSize, so that an object can have 496 GiB.
	partsPerSize   = 2000
	cleanupTimeout = 5 * time.Second
)

// initialPartBytes is what one upload holds in memory, up to an object of 16 GiB. Tests lower it to S3's minimum.
var initialPartBytes = 8 << 20

// objectWriter uploads an object of unknown size in parts. Nothing is visible before commitObject.
type objectWriter struct {
	ctx      context.Context
	bucket   *bucket
	name     string
	buffer   bytes.Buffer // The next part.
	uploadID *string      // nil before the first part.
	parts    []types.CompletedPart
}

func (b *bucket) writeFile(ctx context.Context, name string, produce func(io.Writer) error) error {
	writer := &objectWriter{ctx: ctx, bucket: b, name: name}
	err := produce(writer)
	if err == nil {
		err = writer.describeError(writer.commitObject())
	}
	if err != nil && writer.uploadID != nil {
		ctx, cancel := newCleanupContext(ctx)
		defer cancel()
		b.abortUpload(ctx, b.getKey(name), writer.uploadID)
	}
	return err
}

func newCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
}

// abortUpload ignores a failure: the parts are no object, and the next backup to the prefix aborts them.
func (b *bucket) abortUpload(ctx context.Context, key, uploadID *string) {
	_, _ = b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: key, UploadId: uploadID})
}

func (w *objectWriter) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write %s: %w", w.bucket.formatPath(w.name), err)
}

// Write gives all parts of one size exactly that size, which some servers require.
func (w *objectWriter) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		partBytes := initialPartBytes << (len(w.parts) / partsPerSize)
		if w.buffer.Len() == partBytes {
			if err := w.uploadPart(); err != nil {
				return count, w.describeError(err)
			}
			continue
		}
		copiedCount, _ := w.buffer.Write(data[count:min(len(data), count+partBytes-w.buffer.Len())])
		count += copiedCount
	}
	return count, nil
}

func (w *objectWriter) uploadPart() error {
	b, key := w.bucket, w.bucket.getKey(w.name)
	if w.uploadID == nil {
		upload, err := retryRequest(w.ctx, b, func() (*s3.CreateMultipartUploadOutput, error) {
			return b.client.CreateMultipartUpload(w.ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: key})
		})
		if err != nil {
			return err
		}
		w.uploadID = upload.UploadId
	}
	number := new(int32(len(w.parts) + 1))
	part, err := retryRequest(w.ctx, b, func() (*s3.UploadPartOutput, error) {
		return b.client.UploadPart(w.ctx, &s3.UploadPartInput{Bucket: &b.name, Key: key, UploadId: w.uploadID, PartNumber: number, Body: bytes.NewReader(w.buffer.Bytes())})
	})
	if err != nil {
		return err
	}
	w.parts = append(w.parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	w.buffer.Reset()
	return nil
}

// commitObject makes the object visible, unless another backup has taken the lock. lock explains the order of its steps.
func (w *objectWriter) commitObject() error {
	b, key := w.bucket, w.bucket.getKey(w.name)
	if w.uploadID != nil {
		if err := w.uploadPart(); err != nil {
			return err
		}
	}
	condition, err := b.fetchCondition(w.ctx, w.name)
	if err == nil {
		_, err = b.checkLock(w.ctx)
	}
	if err != nil {
		return err
	}
	if w.uploadID == nil {
		return b.putObject(w.ctx, w.name, w.buffer.Bytes(), condition)
	}
	_, err = retryRequest(w.ctx, b, func() (*s3.CompleteMultipartUploadOutput, error) {
		return b.client.CompleteMultipartUpload(w.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: key, UploadId: w.uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: w.parts},
			IfMatch: condition.version, IfNoneMatch: condition.getIfNoneMatch(),
		})
	})
	return markConflict(err)
}

// writeCondition lets a write succeed only while the object has the ETag version, or is absent if that is nil.
type writeCondition struct{ version *string }

func (c writeCondition) getIfNoneMatch() *string {
	if c.version == nil {
		return new("*")
	}
	return nil
}

func (b *bucket) fetchCondition(ctx context.Context, name string) (writeCondition, error) {
	head, err := retryRequest(ctx, b, func() (*s3.HeadObjectOutput, error) {
		return b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.getKey(name)})
	})
	if err == nil {
		return writeCondition{head.ETag}, nil
	}
	if getStatus(err) == http.StatusNotFound {
		err = nil
	}
	return writeCondition{}, err
}

func (b *bucket) putObject(ctx context.Context, name string, data []byte, condition writeCondition) error {
	_, err := retryRequest(ctx, b, func() (*s3.PutObjectOutput, error) {
		return b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: b.getKey(name), Body: bytes.NewReader(data), IfMatch: condition.version, IfNoneMatch: condition.getIfNoneMatch(),
		})
	})
	return markConflict(err)
}

// conflictError is the failure of a conditional write. The other write may be this one's own first attempt,
// whose response was lost, so the caller starts again from the current state.
type conflictError struct{ error }

func (e conflictError) Unwrap() error { return e.error }

func markConflict(err error) error {
	switch getStatus(err) {
	case http.StatusPreconditionFailed, http.StatusConflict, http.StatusNotFound: // The last is for an upload or object that is gone.
		return conflictError{err}
	}
	return err
}

func isConflict(err error) bool {
	_, isConflict := errors.AsType[conflictError](err)
	return isConflict
}
