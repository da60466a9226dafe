package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// objectReader streams one version of an object, and resumes at its offset after a broken or stalled connection.
type objectReader struct {
	ctx               context.Context
	bucket            *bucket
	name              string
	version           *string // The ETag of the first response.
	offset, sizeBytes int64
	body              io.ReadCloser // nil after a failure.
}

func (b *bucket) openFile(ctx context.Context, name string) (io.ReadCloser, error) {
	reader, err := b.openObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

func (b *bucket) openObject(ctx context.Context, name string) (*objectReader, error) {
	reader := &objectReader{ctx: ctx, bucket: b, name: name}
	_, err := retryRequest(ctx, b, func() (struct{}, error) { return struct{}{}, reader.requestBody() })
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", b.formatPath(name), err)
	}
	return reader, nil
}

func (r *objectReader) requestBody() error {
	input := &s3.GetObjectInput{Bucket: &r.bucket.name, Key: r.bucket.getKey(r.name), IfMatch: r.version}
	if r.offset > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", r.offset))
	}
	output, err := r.bucket.client.GetObject(r.ctx, input)
	if err != nil {
		return err
	}
	if r.body, r.version = output.Body, output.ETag; output.ContentLength == nil {
		return errors.Join(errors.New("the response has no Content-Length"), r.Close())
	}
	if r.offset == 0 {
		r.sizeBytes = *output.ContentLength
	} else if r.offset+*output.ContentLength != r.sizeBytes {
		return errors.Join(fmt.Errorf("the server answered %s of %d bytes with %d bytes", *input.Range, r.sizeBytes, *output.ContentLength), r.Close())
	}
	return nil
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	if r.offset == r.sizeBytes {
		return 0, io.EOF
	}
	return retryRequest(r.ctx, r.bucket, func() (int, error) {
		if r.body == nil {
			if err := r.requestBody(); err != nil {
				return 0, err
			}
		}
		count, err := r.body.Read(buffer)
		if r.offset += int64(count); err != nil {
			_ = r.Close()
		}
		if err != nil && count == 0 {
			return 0, fmt.Errorf("%w at byte %d: %v", io.ErrUnexpectedEOF, r.offset, err)
		}
		return count, nil
	})
}

func (r *objectReader) Close() error {
	if r.body == nil {
		return nil
	}
	body := r.body
	r.body = nil
	return body.Close()
}
