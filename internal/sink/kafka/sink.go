// Package kafka applies a Kafka topic of JSON ops to a cluster. docs/kafka.md describes it for operators.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/sink"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
)

const (
	requestTimeout = 15 * time.Second
	retryDelay     = time.Second
)

// Options configures Run.
type Options struct {
	Brokers                     []string
	Topic, Group, RejectedTopic string
	TLS                         *tls.Config    // nil for plain TCP.
	SASL                        sasl.Mechanism // nil for none.
	// SessionTimeout is how long the partitions of a process that has died stay unassigned.
	SessionTimeout time.Duration

	Database *client.Client
	Logger   *slog.Logger
	Registry prometheus.Registerer
}

// consumer holds what outlasts a session.
type consumer struct {
	Options
	log     *sink.FailureLog
	metrics *metrics
	applier *sink.Applier
}

// Run consumes the topic until ctx ends. It waits through outages of either side, and fails only for a setting that is refused.
func Run(ctx context.Context, options Options) error {
	if options.RejectedTopic == options.Topic {
		return fmt.Errorf("--rejected-topic is %q, like --topic; expected another topic", options.RejectedTopic)
	}
	c := &consumer{Options: options, log: sink.NewFailureLog(options.Logger), metrics: newMetrics(options.Registry)}
	c.applier = &sink.Applier{Database: c.Database, Log: c.log}
	for {
		err := c.runSession(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case isUntrustedBroker(err):
			return fmt.Errorf("%v (set --kafka-ca-file to the brokers' certificate authority)", err)
		case isFatal(err):
			return err
		}
		c.metrics.kafkaUp.Set(0)
		c.log.LogFailure("waiting for Kafka", addConnectionHint(err))
		concurrency.Sleep(ctx, retryDelay)
	}
}

func (c *consumer) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(c.Brokers...), kgo.ClientID("feeddb-sink"), kgo.DisableClientMetrics(), kgo.MetadataMinAge(retryDelay))
	if c.TLS != nil {
		options = append(options, kgo.DialTLSConfig(c.TLS))
	}
	if c.SASL != nil {
		options = append(options, kgo.SASL(c.SASL))
	}
	connection, err := kgo.NewClient(options...)
	if err != nil {
		return nil, fatalError{err}
	}
	return connection, nil
}

// describeTopic bypasses the client's cache of metadata, which would hide a recreation.
func describeTopic(ctx context.Context, connection *kgo.Client, name string) (kmsg.MetadataResponseTopic, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics, request.AllowAutoTopicCreation = []kmsg.MetadataRequestTopic{{Topic: &name}}, false
	response, err := request.RequestWith(ctx, connection)
	if err == nil && len(response.Topics) != 1 {
		err = fmt.Errorf("the broker described %d topics; expected 1", len(response.Topics))
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	if err != nil {
		return kmsg.MetadataResponseTopic{}, fmt.Errorf("look up topic %q: %w", name, err)
	}
	return response.Topics[0], nil
}

// fatalError marks a failure that needs other flags or permissions.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

var fatalKafkaErrors = []error{
	kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState, kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed,
	kerr.ClusterAuthorizationFailed, kerr.InvalidTopicException, kerr.InvalidGroupID, kerr.InvalidSessionTimeout, kerr.InconsistentGroupProtocol, kerr.PolicyViolation,
}

func isFatal(err error) bool {
	_, isMarked := errors.AsType[fatalError](err)
	return isMarked || slices.ContainsFunc(fatalKafkaErrors, func(fatal error) bool { return errors.Is(err, fatal) })
}

func isUntrustedBroker(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted && !isFatal(err) // A router's certificate is a fatalError.
}

// addConnectionHint explains a closed connection, which is all that a broker's listener answers to the wrong protocol.
func addConnectionHint(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w (a broker also closes a connection that lacks --kafka-tls or --sasl-mechanism, or has a wrong password)", err)
	}
	return err
}
