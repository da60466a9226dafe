package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/feeddb/feeddb/internal/sink/kafka"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

func init() { register(newSinkCommand) }

const (
	saslPasswordVariable = "FEEDDB_SASL_PASSWORD"
	// sinkRetryTimeout is how long a write is resent before the sink logs that it waits.
	sinkRetryTimeout = 5 * time.Second
)

type kafkaFlags struct {
	kafka.Options
	connection                      *connectionFlags
	usesTLS                         bool
	caFile, certificateFile         string
	keyFile                         string
	mechanism, user, metricsAddress string
}

func newSinkCommand() *cobra.Command {
	parent := &cobra.Command{Use: "sink", Short: "Apply the ops of a queue", Args: cobra.NoArgs}
	parent.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	options := &kafkaFlags{}
	command := &cobra.Command{
		Use:   "kafka --brokers HOST:PORT --topic TOPIC --group GROUP",
		Short: "Apply a Kafka topic of JSON ops",
		Long: `Apply each message of a Kafka topic once, in its partition's order, until SIGINT or SIGTERM. A message is one JSON op.
What cannot be applied goes to the topic of rejected messages, with its cause. Processes with the same --group share the partitions.`,
		Example: "  feeddb sink kafka --brokers kafka-1:9092,kafka-2:9092 --topic signals --group feeddb",
		Args:    cobra.NoArgs,
		RunE:    options.runSink,
	}
	options.connection = addConnectionFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&options.Brokers, "brokers", nil, "`HOST:PORT` of a broker; separate several with commas (required)")
	flags.StringVar(&options.Topic, "topic", "", "`name` of the topic (required)")
	flags.StringVar(&options.Group, "group", "", "`name` of the consumer group (required)")
	flags.StringVar(&options.RejectedTopic, "rejected-topic", "", "`name` of the topic of rejected messages (default TOPIC_rejected)")
	flags.DurationVar(&options.SessionTimeout, "session-timeout", 10*time.Second, "how long the partitions of a dead process wait for another one")
	flags.StringVar(&options.metricsAddress, "metrics-listen", "", "`host:port` on which to serve /metrics (default none)")
	flags.BoolVar(&options.usesTLS, "kafka-tls", false, "connect to the brokers with TLS; each --kafka-*-file flag implies it")
	flags.StringVar(&options.caFile, "kafka-ca-file", "", "PEM `file` of the brokers' certificate authority (default the system's)")
	flags.StringVar(&options.certificateFile, "kafka-cert-file", "", "PEM `file` of a client certificate")
	flags.StringVar(&options.keyFile, "kafka-key-file", "", "PEM `file` of that certificate's key")
	flags.StringVar(&options.mechanism, "sasl-mechanism", "", "`name`: PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512")
	flags.StringVar(&options.user, "sasl-user", "", "`name` of the user, whose password is $"+saslPasswordVariable)
	command.MarkFlagsRequiredTogether("kafka-cert-file", "kafka-key-file")
	command.MarkFlagsRequiredTogether("sasl-mechanism", "sasl-user")
	parent.AddCommand(command)
	return parent
}

func (f *kafkaFlags) runSink(command *cobra.Command, _ []string) (err error) {
	if len(f.Brokers) == 0 || f.Topic == "" || f.Group == "" {
		return errors.New("--brokers, --topic and --group are required")
	}
	if f.Brokers = splitList(strings.Join(f.Brokers, ",")); slices.ContainsFunc(f.Brokers, isInvalidBroker) {
		return fmt.Errorf("--brokers is %q; expected HOST:PORT without a scheme", strings.Join(f.Brokers, ","))
	}
	f.RejectedTopic = cmp.Or(f.RejectedTopic, f.Topic+"_rejected")
	if f.TLS, err = f.loadTLS(); err != nil {
		return err
	}
	if f.SASL, err = f.loadSASL(); err != nil {
		return err
	}
	clientOptions, err := f.connection.loadOptions()
	if err != nil {
		return err
	}
	clientOptions.RetryTimeout = sinkRetryTimeout
	if f.Database, err = client.New(clientOptions); err != nil {
		return err
	}
	defer f.Database.Close()
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	f.Registry, f.Logger = registry, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if f.metricsAddress != "" {
		listener, err := net.Listen("tcp", f.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		routes := http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: routes, ReadTimeout: time.Minute}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
		f.Logger.Info("serving metrics", "url", fmt.Sprintf("http://%s/metrics", listener.Addr()))
	}
	return kafka.Run(command.Context(), f.Options)
}

func isInvalidBroker(address string) bool { return address == "" || strings.Contains(address, "/") }

func (f *kafkaFlags) loadTLS() (config *tls.Config, err error) {
	if !f.usesTLS && f.caFile == "" && f.certificateFile == "" {
		return nil, nil
	}
	config = &tls.Config{}
	if f.caFile != "" {
		if config.RootCAs, err = security.LoadAuthorities(f.caFile); err != nil {
			return nil, fmt.Errorf("--kafka-ca-file: %w", err)
		}
	}
	if f.certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.certificateFile, f.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--kafka-cert-file and --kafka-key-file: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

func (f *kafkaFlags) loadSASL() (sasl.Mechanism, error) {
	password := os.Getenv(saslPasswordVariable)
	if f.mechanism != "" && password == "" {
		return nil, fmt.Errorf("--sasl-mechanism requires the password in $%s", saslPasswordVariable)
	}
	switch strings.ToUpper(f.mechanism) {
	case "":
		return nil, nil
	case "PLAIN":
		return plain.Auth{User: f.user, Pass: password}.AsMechanism(), nil
	case "SCRAM-SHA-256":
		return scram.Auth{User: f.user, Pass: password}.AsSha256Mechanism(), nil
	case "SCRAM-SHA-512":
		return scram.Auth{User: f.user, Pass: password}.AsSha512Mechanism(), nil
	default:
		return nil, fmt.Errorf("--sasl-mechanism is %q; expected PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512", f.mechanism)
	}
}
