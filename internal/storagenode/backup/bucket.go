package backup

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
)

// bucketTiming holds the timeouts of a bucket. Tests shorten them.
var bucketTiming = struct {
	stall      time.Duration // After which a connection that moves no byte is closed.
	firstReply time.Duration // For which requests are retried until the server has answered once, so that a wrong endpoint fails soon.
	lease      time.Duration // After which a lock that was not renewed is taken over.
}{stall: 15 * time.Second, firstReply: 10 * time.Second, lease: 15 * time.Second}

// bucket is a location under a prefix of an S3 bucket.
type bucket struct {
	client       *s3.Client
	name, prefix string // prefix is empty or ends in a slash.
	retryTimeout time.Duration
	hasReplied   atomic.Bool
	ownerID      string // In the lock.
}

// openBucket takes BUCKET/PREFIX, and the endpoint, region and credentials from where AWS's own tools do.
func openBucket(ctx context.Context, path string, retryTimeout time.Duration) (*bucket, error) {
	name, prefix, _ := strings.Cut(path, "/")
	if name == "" || strings.ContainsAny(name, ":@?") {
		return nil, errors.New("the s3:// URL has no valid bucket; expected s3://BUCKET/PREFIX, with the endpoint in AWS_ENDPOINT_URL and credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	settings, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(newHTTPClient()), config.WithLogger(logging.Nop{}), config.WithDefaultRegion("us-east-1"),
		config.WithDefaultsMode(aws.DefaultsModeLegacy)) // Another mode would replace the HTTP client's dialer.
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("found no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		options.UsePathStyle = options.BaseEndpoint != nil // Other servers than AWS seldom have a DNS name for each bucket.
		options.Retryer = aws.NopRetryer{}                 // retryRequest retries for a time, not for a number of attempts.
		// Many servers refuse the SDK's optional checksums. Create reads every object back instead.
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	return &bucket{client: client, name: name, prefix: prefix, retryTimeout: retryTimeout, ownerID: rand.Text()}, nil
}

func (b *bucket) String() string { return strings.TrimSuffix(b.formatPath(""), "/") }

func (b *bucket) formatPath(name string) string { return "s3://" + b.name + "/" + b.prefix + name }

func (b *bucket) getKey(name string) *string { return new(b.prefix + name) }

// retryRequest repeats a request while it fails for a transient cause.
func retryRequest[T any](ctx context.Context, b *bucket, send func() (T, error)) (result T, err error) {
	err = retryUntilTimeout(ctx, b.getRetryTimeout, nil, func() (err error) {
		if result, err = send(); err == nil || getStatus(err) != 0 {
			b.hasReplied.Store(true)
		}
		return err
	})
	if getStatus(err) == http.StatusMovedPermanently {
		err = fmt.Errorf("%w (set AWS_REGION to the bucket's region)", err)
	}
	return result, err
}

// getRetryTimeout returns 0 for an error that is not transient.
func (b *bucket) getRetryTimeout(err error) time.Duration {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	isTransient := retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool() ||
		isTransientStatus(getStatus(err)) || errors.Is(err, io.ErrUnexpectedEOF)
	switch {
	case isUntrusted, !isTransient:
		return 0
	case !b.hasReplied.Load():
		return min(b.retryTimeout, bucketTiming.firstReply)
	}
	return b.retryTimeout
}

// isTransientStatus adds to the SDK's statuses those of proxies in front of a server, such as Cloudflare's 520 to 530.
func isTransientStatus(status int) bool {
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status > http.StatusNetworkAuthenticationRequired
}

// getStatus returns the HTTP status of a failed request, or 0 if it had no response.
func getStatus(err error) int {
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok && response.Response != nil {
		return response.HTTPStatusCode()
	}
	return 0
}

// newHTTPClient bounds the time without progress, since a bound on a whole request would depend on its size and the network.
func newHTTPClient() *awshttp.BuildableClient {
	timeout := bucketTiming.stall
	return awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = 2*MaxParallelism, timeout/2
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return stallLimitedConnection{connection, timeout}, nil
		}
	})
}

// stallLimitedConnection fails once no read or write has begun for timeout. A write also extends the pending read of its response.
type stallLimitedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c stallLimitedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only if the connection is closed, as the read then does.
	return c.Conn.Read(buffer)
}

func (c stallLimitedConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(data)
}
