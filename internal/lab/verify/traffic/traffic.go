// Package traffic is the clients of a verification run. They write, read and change schemas through every router,
// and record each attempt. They judge nothing.
package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// The clients of each router, and the mean time that one waits between requests.
const (
	writersPerRouter   = 3
	writeInterval      = 120 * time.Millisecond
	readersPerRouter   = 3
	readInterval       = 100 * time.Millisecond
	newestInterval     = 50 * time.Millisecond
	resendInterval     = 100 * time.Millisecond
	conflictInterval   = 600 * time.Millisecond
	redeliveryInterval = 1200 * time.Millisecond
	burstInterval      = 25 * time.Second
	schemaInterval     = 1500 * time.Millisecond
)

// Options configures Clients.
type Options struct {
	Seed uint64
	// RecoveryTimeout is how long a cluster with no fault in force is polled before that is recorded as a failure.
	RecoveryTimeout time.Duration
}

// Clients generates the traffic of one run.
type Clients struct {
	Options
	connection *Connection
	recorder   *history.Recorder
	collection string
	entities   *entityPool
	resends    resendQueue
	weights    weightsPool
	vectors    vectorPool
	// writeGate is held for reading during each write, and for writing while writes are paused.
	writeGate         sync.RWMutex
	schemaChangeCount atomic.Int64
	hidingViewerCount atomic.Int64
}

// NewClients creates a collection with a new name, and waits until every router has it.
func NewClients(ctx context.Context, connection *Connection, recorder *history.Recorder, options Options) (*Clients, error) {
	collection := "verify-" + strconv.FormatInt(time.Now().UnixMicro(), 36)
	c := &Clients{connection: connection, recorder: recorder, Options: options, collection: collection, entities: newEntityPool(collection)}
	definition := api.Schema{
		Fields: map[string]api.Field{history.FieldTotal: {Type: "counter"}, history.FieldRegister: {Type: "keyword"},
			history.FieldMembers: {Type: "set"}, history.FieldGroup: {Type: "keyword"},
			history.FieldSerial: {Type: "number"}, history.FieldLabel: {Type: "text"}, history.FieldPadding: {Type: "json"},
			history.FieldRecent: {Type: "set", TTL: history.RecentTTL.String()}},
		RankProfiles: newRankProfiles(1), DefaultRankProfile: history.ProfileTop,
	}
	definition.Fields[history.FieldTitle] = api.Field{Type: "text", Fuzzy: true}
	c.entities.addRanking(definition)
	for _, target := range connection.routers {
		err := PollUntilSuccess(ctx, requestTimeout, func() error { return c.putSchema(ctx, target, collection, "", definition) })
		if err != nil {
			return nil, fmt.Errorf("create collection %s: %w", collection, err)
		}
	}
	if err := c.createWeightedItems(ctx); err != nil {
		return nil, fmt.Errorf("create collection %s: %w", c.getWeightsCollection(), err)
	}
	if err := c.createVectorCollection(ctx); err != nil {
		return nil, fmt.Errorf("create collection %s: %w", c.getVectorCollection(), err)
	}
	if err := c.createViewers(ctx); err != nil {
		return nil, fmt.Errorf("create collection %s: %w", c.getViewerCollection(), err)
	}
	return c, nil
}

// Start runs the clients. The returned function stops them, and waits for the requests in progress.
func (c *Clients) Start(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	var clientCount uint64
	startClients := func(count int, interval time.Duration, act func(context.Context, *rand.Rand, router)) {
		for index := range count * len(c.connection.routers) {
			clientCount++
			random := rand.New(rand.NewPCG(c.Seed, clientCount))
			clients.Go(func() {
				for concurrency.Sleep(running, time.Duration(random.Int64N(int64(2*interval)))) {
					act(ctx, random, c.connection.routers[index/count])
				}
			})
		}
	}
	startClients(writersPerRouter, writeInterval, c.writeNewOps)
	startClients(readersPerRouter, readInterval, c.readEntities)
	startClients(1, newestInterval, c.readNewestEntities)
	startClients(1, readInterval, c.readRankedEntities)
	startClients(1, 2*readInterval, c.scrollComposedPages)
	startClients(1, 6*readInterval, c.readDiversePage)
	startClients(1, resendInterval, c.resendOps)
	startClients(1, conflictInterval, c.writeConflict)
	startClients(1, redeliveryInterval, c.writeRedelivery)
	startClients(1, time.Duration(4*len(c.connection.routers))*attemptLifetime, c.writeDelayedAttempt)
	startClients(1, schemaInterval, c.changeSchema)
	startClients(1, lifecycleInterval, c.exerciseLifecycle)
	startClients(1, 2*writeInterval, c.writeEventualOps)
	startClients(1, burstInterval, c.writeEventualBurst)
	startClients(1, 4*readInterval, c.scrollRerankedPages)
	startClients(1, 4*readInterval, c.scrollExploredPages)
	startClients(1, weightsInterval, c.writeWeights)
	startClients(1, 3*readInterval, c.exerciseWeights)
	startClients(1, 3*readInterval, c.countEntities)
	startClients(1, 3*readInterval, c.searchTitles)
	startClients(1, hideInterval, c.hideItems)
	startClients(1, vectorInterval, c.writeVector)
	startClients(1, 3*readInterval, c.readSimilarPage)
	return func() {
		cancel()
		clients.Wait()
	}
}

// call sends and records exchange, with request as its body unless that is nil. It decodes any response into
// response, and returns an error unless the status is 200.
func (c *Clients) call(ctx context.Context, target router, exchange history.Exchange, request, response any) (err error) {
	exchange.Router, exchange.Region = target.id, target.region
	if request != nil {
		exchange.Request, err = json.Marshal(request)
		if err != nil {
			return err
		}
	}
	start := c.recorder.Now()
	err = c.connection.send(ctx, target, &exchange)
	if err != nil {
		exchange.Error = err.Error()
	}
	c.recorder.Record(history.Event{Start: start, End: c.recorder.Now(), Exchange: &exchange})
	if err != nil {
		return err
	}
	err = json.Unmarshal(exchange.Response, response)
	if err == nil && exchange.Status != http.StatusOK {
		err = fmt.Errorf("%s answered with status %d: %s", target.id, exchange.Status, exchange.Response)
	}
	return err
}

// PickElement returns a random element of a slice that is not empty.
func PickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
