// Package s3test runs SeaweedFS, an S3-compatible server, on loopback for tests.
package s3test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// Bucket exists on every Server.
const Bucket = "backups"

const accessKey, secretKey = "test-key", "test-secret"

// Server is a running SeaweedFS.
type Server struct {
	URL    string
	Client *s3.Client
}

// Start runs a server until the end of the test, or skips the test if there is none to run.
// It replaces the process's AWS environment, so that no client can reach another endpoint or an instance's metadata service.
// The test's first write may take 15 s, for which a new server waits before it adds volumes.
func Start(t testing.TB) Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil || testing.Short() {
		t.Skip("needs SeaweedFS, which .ci/services installs")
	}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	basePort, releasePorts, err := localcluster.PickFreePorts(len(portFlags))
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	directory, server := t.TempDir(), Server{URL: fmt.Sprint("http://127.0.0.1:", basePort)}
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value) // The server takes its credentials from the same variables.
	}
	arguments := []string{"-logdir=" + directory, "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.raftHashicorp",
		"-master.electionTimeout=1s", "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-s3", "-s3.port.iceberg=0",
		"-s3.localSocket=" + filepath.Join(directory, "s3"), "-filer.localSocket=" + filepath.Join(directory, "filer")}
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, basePort+index))
	}
	clustertest.StartProgram(t, "weed", arguments...)
	server.Client = s3.New(s3.Options{
		BaseEndpoint: &server.URL, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1, Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
	clustertest.WaitUntilNoError(t, func() error {
		_, _ = server.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(Bucket)}) // The write shows whether it exists.
		_, err := server.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(Bucket), Key: new("ready"), Body: strings.NewReader("ready")})
		return err
	})
	return server
}
