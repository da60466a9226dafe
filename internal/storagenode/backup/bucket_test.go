package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/lab/s3test"
)

const testPartBytes = 5 << 20

// interceptor handles a request to S3 in place of the server, to which forward passes one.
type interceptor func(writer http.ResponseWriter, request *http.Request, forward http.Handler)

// interceptRequests directs the buckets that are opened from now on through a proxy.
func interceptRequests(t *testing.T, server s3test.Server, intercept interceptor) {
	target, err := url.Parse(server.URL)
	assertion.RequireNoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // Only then does the request's context end with its connection.
		request.Body = io.NopCloser(bytes.NewReader(body))
		intercept(writer, request, forward)
	}))
	t.Cleanup(proxy.Close)
	t.Setenv("AWS_ENDPOINT_URL", proxy.URL)
}

func formatURL(prefix string) string { return "s3://" + s3test.Bucket + "/" + prefix }

func TestBucket(t *testing.T) {
	server := s3test.Start(t)
	defaultTiming, defaultPartBytes := bucketTiming, initialPartBytes
	t.Cleanup(func() { bucketTiming, initialPartBytes = defaultTiming, defaultPartBytes })
	bucketTiming.stall, bucketTiming.lease, bucketTiming.firstReply, initialPartBytes = 2*time.Second, 4*time.Second, 100*time.Millisecond, testPartBytes
	for _, step := range []struct {
		name string
		run  func(*testing.T, s3test.Server)
	}{
		{"exclusion", func(t *testing.T, _ s3test.Server) { checkBackupsExcludeEachOther(t, formatURL("exclusion")) }},
		{"takeover", checkDelayedWritesCannotFollowATakeover}, {"sizes", checkObjectSizes}, {"settings", checkWrongSettingsAreNamed}, {"cluster", checkBackupOfACluster},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(t, server) })
	}
}

func writeBytes(ctx context.Context, target location, name string, data []byte) error {
	return target.writeFile(ctx, name, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

func readBytes(t *testing.T, source location, name string) []byte {
	file, err := source.openFile(t.Context(), name)
	assertion.RequireNoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	assertion.RequireNoError(t, err)
	return data
}

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{byte(count)}).Read(data) // It cannot fail.
	return data
}

func checkObjectSizes(t *testing.T, _ s3test.Server) {
	target := openTestLocation(t, formatURL("a prefix/with+symbols%20/"))
	unlock, err := target.lock(t.Context())
	assertion.RequireNoError(t, err)
	defer unlock(false)
	for _, sizeBytes := range []int{testPartBytes + 1, 0, 2 * testPartBytes, 1, testPartBytes} {
		expected := generateBytes(sizeBytes)
		assertion.RequireNoError(t, writeBytes(t.Context(), target, "file", expected))
		if actual := readBytes(t, target, "file"); !bytes.Equal(actual, expected) {
			t.Errorf("an object of %d bytes is read back as %d other bytes", sizeBytes, len(actual))
		}
	}
}

// checkDelayedWritesCannotFollowATakeover holds back the last request of two writes, which have passed the check of the lock.
func checkDelayedWritesCannotFollowATakeover(t *testing.T, server s3test.Server) {
	successor, delayedRequests := openTestLocation(t, formatURL("takeover")), make(chan func(), 100)
	interceptRequests(t, server, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if isConditional := request.Header.Get("If-None-Match") != ""; !isConditional || path.Base(request.URL.Path) == lockName {
			forward.ServeHTTP(writer, request)
			return
		}
		delayed := request.Clone(t.Context())
		delayedRequests <- func() { forward.ServeHTTP(httptest.NewRecorder(), delayed) }
		writer.WriteHeader(http.StatusForbidden)
	})
	paused := openTestLocation(t, formatURL("takeover")).(*bucket)
	assertion.RequireNoError(t, paused.acquireLock(t.Context())) // Nothing renews it.
	sizes := map[string]int{"small": 10, "large": testPartBytes + 10}
	for name, sizeBytes := range sizes {
		writer := &objectWriter{ctx: t.Context(), bucket: paused, name: name}
		_, err := writer.Write(generateBytes(sizeBytes))
		assertion.RequireNoError(t, err)
		expectError(t, writer.commitObject(), "403")
	}
	unlock, err := successor.lock(t.Context())
	assertion.RequireNoError(t, err)
	defer unlock(false)
	for name := range sizes {
		assertion.RequireNoError(t, writeBytes(t.Context(), successor, name, []byte("new")))
	}
	for range sizes {
		(<-delayedRequests)()
	}
	for name := range sizes {
		expectError(t, writeBytes(t.Context(), paused, name, []byte("old")), "another backup is writing")
		if actual := readBytes(t, successor, name); string(actual) != "new" {
			t.Errorf("%s holds %.10q, expected the successor's content", name, actual)
		}
	}
}

func checkWrongSettingsAreNamed(t *testing.T, server s3test.Server) {
	closed := httptest.NewServer(nil)
	closed.Close()
	for _, testCase := range []struct{ location, variable, value, expected string }{
		{formatURL("absent"), "AWS_REGION", "us-east-1", "s3://backups/absent has no manifest.json"},
		{"s3://absent/monday", "AWS_REGION", "us-east-1", "NoSuchBucket"},
		{"s3://", "AWS_REGION", "us-east-1", "expected s3://BUCKET/PREFIX"},
		{formatURL("a"), "AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"},
		{formatURL("a"), "AWS_ENDPOINT_URL", closed.URL, "connection refused"},
	} {
		t.Run(testCase.expected, func(t *testing.T) {
			t.Setenv(testCase.variable, testCase.value)
			_, err := Verify(t.Context(), Options{Location: testCase.location, Parallelism: 1, Timeout: time.Hour})
			expectError(t, err, testCase.expected)
		})
	}
}

// newFaultyServer gives the first requests of each kind, for one shard, the manifest and the lock, one fault each.
func newFaultyServer() interceptor {
	var mutex sync.Mutex
	requestCounts := map[string]int{}
	return func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		name, query := path.Base(request.URL.Path), request.URL.Query()
		kind := fmt.Sprint(request.Method, name, query.Has("uploads"), query.Get("partNumber"))
		mutex.Lock()
		requestCounts[kind]++
		count := requestCounts[kind]
		mutex.Unlock()
		isShard := name == getShardName(0)
		switch {
		case !isShard && name != manifestName && name != lockName, count > 3, count == 3 && !isShard:
			forward.ServeHTTP(writer, request)
		case count == 1:
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		default: // The server carries the request out. Its response breaks off, and the next one stalls.
			response := httptest.NewRecorder()
			if forward.ServeHTTP(response, request); request.Method == http.MethodGet {
				maps.Copy(writer.Header(), response.Header())
				writer.WriteHeader(response.Code)
				_, _ = writer.Write(response.Body.Bytes()[:response.Body.Len()/2])
				writer.(http.Flusher).Flush()
			}
			if count == 3 {
				<-request.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}
	}
}

func checkBackupOfACluster(t *testing.T, server s3test.Server) {
	layout := smallLayout
	layout.ShardCount = 2
	original := clustertest.Start(t, layout)
	router := clustertest.NewClient(t, original, "a")
	_, err := router.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"details": {Type: "json"}}})
	assertion.RequireNoError(t, err)
	const valueBytes = 64 << 10
	for value := range slices.Chunk(generateBytes(4*testPartBytes), valueBytes) {
		assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "videos", ID: fmt.Sprintf("%x", value[:8]), Set: map[string]any{"details": value}}))
	}
	expectedDigests := waitForDigests(t, router)
	options := Options{Location: formatURL("monday"), Client: original.GetClientOptions("a"), Parallelism: 2, Timeout: time.Minute}
	expectIncomplete := func() {
		t.Helper()
		_, err := Verify(t.Context(), options)
		expectError(t, err, "not a complete backup")
	}

	t.Log("The server refuses a part, and then a process is killed during one.")
	var isRefusing atomic.Bool
	isRefusing.Store(true)
	uploading, signalUpload := context.WithTimeout(t.Context(), time.Minute)
	defer signalUpload()
	interceptRequests(t, server, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("partNumber") != "2" {
			forward.ServeHTTP(writer, request)
		} else if isRefusing.Load() {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			signalUpload()
			<-request.Context().Done()
		}
	})
	_, err = Create(t.Context(), options)
	expectError(t, err, "AccessDenied")
	expectIncomplete()
	isRefusing.Store(false)
	killed, _ := clustertest.StartCommand(t, "backup", options.Location, "--url", options.Client.URLs[0])
	<-uploading.Done()
	assertion.RequireNoError(t, killed.Process.Kill())
	expectIncomplete()

	t.Log("A backup and a restore pass through errors, lost responses and stalls.")
	interceptRequests(t, server, newFaultyServer())
	manifest, err := Create(t.Context(), options)
	assertion.RequireNoError(t, err)
	if uploads, err := server.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3test.Bucket), Prefix: new("monday/")}); err != nil || len(uploads.Uploads) > 0 {
		t.Errorf("the open uploads are %+v (error %v), expected none", uploads, err)
	}
	_, err = Create(t.Context(), options)
	expectError(t, err, "already holds a backup")
	restored := clustertest.Start(t, layout)
	options.Client = restored.GetClientOptions("a")
	interceptRequests(t, server, newFaultyServer())
	_, err = Restore(t.Context(), options)
	assertion.RequireNoError(t, err)
	if digests := waitForDigests(t, clustertest.NewClient(t, restored, "a")); !slices.Equal(digests, expectedDigests) {
		t.Errorf("digests = %v, expected %v", digests, expectedDigests)
	}
	checkObjectsFormADirectory(t, server, options, manifest)
}

// checkObjectsFormADirectory also damages the backup.
func checkObjectsFormADirectory(t *testing.T, server s3test.Server, options Options, expected *Manifest) {
	source, copied := openTestLocation(t, options.Location), Options{Location: t.TempDir(), Parallelism: 1}
	listing, err := server.Client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(s3test.Bucket), Prefix: new("monday/")})
	assertion.RequireNoError(t, err)
	for _, object := range listing.Contents {
		name := strings.TrimPrefix(*object.Key, "monday/")
		assertion.RequireNoError(t, os.WriteFile(filepath.Join(copied.Location, name), readBytes(t, source, name), 0o600))
	}
	if actual, err := Verify(t.Context(), copied); err != nil || !reflect.DeepEqual(actual.Shards, expected.Shards) || len(listing.Contents) != len(expected.Shards)+1 {
		t.Errorf("a copy of the %d objects has the manifest %+v (error %v), expected %+v", len(listing.Contents), actual, err, expected)
	}
	damaged := readBytes(t, source, getShardName(1))
	damaged[len(damaged)/2] ^= 1
	_, err = server.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(s3test.Bucket), Key: new("monday/" + getShardName(1)), Body: bytes.NewReader(damaged)})
	assertion.RequireNoError(t, err)
	_, err = Verify(t.Context(), options)
	expectError(t, err, "s3://backups/monday/shard-0001.snapshot is damaged")
}
