package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// fenceProbeTimeout is the interval between two probes of a fence subject that has a subscriber.
const fenceProbeTimeout = time.Second

// getFenceSubject returns the subject to which a process subscribes from before its check of the stream until after
// its acknowledgements. The subscription and the acknowledgements share a connection that never reconnects, so once
// the subject has had no subscriber, no acknowledgement for an earlier stream can arrive.
func getFenceSubject() string { return nats.InboxPrefix + "feeddb.acknowledging." + *streamName }

// connectWithoutReconnection opens another connection with the options and the current server of template.
func connectWithoutReconnection(template *nats.Conn) (*nats.Conn, error) {
	options := template.Opts
	options.Url, options.AllowReconnect = template.ConnectedUrl(), false
	// The URL of a discovered server has an IP address, but its certificate is checked against the configured server's name.
	if state, err := template.TLSConnectionState(); err == nil && state.ServerName != "" {
		options.Secure, options.TLSConfig = true, cmp.Or(options.TLSConfig.Clone(), &tls.Config{})
		options.TLSConfig.ServerName = state.ServerName
	}
	return options.Connect()
}

// waitForEarlierAcknowledgements delays the first delivery of consumer until the fence subject has no subscriber.
// Until then late acknowledgements have no effect, because JetStream ignores those of undelivered messages.
func waitForEarlierAcknowledgements(ctx context.Context, connection *nats.Conn, consumer jetstream.Consumer) error {
	for info, probeCount := consumer.CachedInfo(), 0; info.Delivered.Consumer == 0; probeCount++ {
		if hasNoSubscriber(ctx, connection, getFenceSubject(), fenceProbeTimeout) {
			return nil
		}
		if !hasNoSubscriber(ctx, connection, getFenceSubject()+".unused", 5*fenceProbeTimeout) && ctx.Err() == nil && connection.Flush() == nil {
			log.Printf("stalled consumers cannot be detected: subject %q has a wildcard subscriber, or publishing to it is not permitted", getFenceSubject())
			return nil
		}
		var err error
		if info, err = consumer.Info(ctx); err != nil {
			return fmt.Errorf("look up consumer %q: %w", consumerName, err)
		}
		if probeCount == 1 {
			log.Printf("waiting until a stalled consumer of an earlier stream %q resumes or disconnects", *streamName)
		}
	}
	return nil
}

// hasNoSubscriber reports whether the server confirms within timeout that subject has no subscriber.
func hasNoSubscriber(ctx context.Context, connection *nats.Conn, subject string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := connection.RequestWithContext(ctx, subject, nil)
	return errors.Is(err, nats.ErrNoResponders)
}
